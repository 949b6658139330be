# `cluster status` passed although a node lacked whole runs

**Found by** an independent tester (a model).

**How it showed.** A node was paused for 20 s. The status passed as soon as it resumed, and the other two disks were then erased.
Runs that had been sealed 20 s earlier had no copy left. The status also passed for as long as a node could not reach etcd.

**Cause.** A replica reported only the gaps that it had noticed. It learns of runs by polling etcd, and counts a batch as missed
after two comparisons with its peers.

**Fix.** A replica keeps the start time of its last poll that two comparisons have followed. If that is over 10 s ago, its status has
`is_stale`, and the cluster's status fails.

**Rejected.** Requiring the newest writes on every replica: a busy cluster acknowledges on a majority, so its status would never pass.

**Cost.** After a pause, a partition or an outage of etcd, the status passes about 2 s later. Writes of the last 10 s can still
be on only a majority when it passes.

**Test.** `test_status_fails_until_a_reconnected_node_has_what_it_missed` in `tests/reconciliation/test_readiness.py`.
