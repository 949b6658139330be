# A refilled disk counted as lost in the next recovery

**Found by** an independent tester (a model).

**How it showed.** etcd and A's disk were lost and recovered. As soon as the status passed, etcd and C's disk were lost. An open run then asked for
`accept-loss`, although A and B had all its records.

**Cause.** A had cleared the damage in its entry in etcd, but no disk had that entry before the next poll. The second recovery restored the earlier one.

**Fix.** A node stores its entry right after the repair, and is not ready before that.

**Cost.** A replaced node is ready up to one poll later.

**Tests.** `test_refilled_disk_counts_in_a_recovery_once_the_status_passes` in `tests/replication/recovery/test_rolled_back_disks.py`.
