# No alert fires for a lost majority

**Found by** an independent tester (a model). With two of three disks empty and no open run, nothing could be created. With all nodes of some sealed runs removed, their
records were gone. The status named both, and no input of a critical rule changed.

**Cause.** The rules read counters of single causes. `forkline_replica_blocked_runs` counts only the open streams that a replica cannot recover.

**Fix.** Two gauges come from the status itself. `forkline_cluster_blocking_problems` counts its blocked runs and lost home groups, and is critical after 5 minutes.
`forkline_cluster_healthy` is critical after 30 minutes, so that a problem without a rule of its own pages too.

**Cost.** Whatever fails the status for 30 minutes is now critical, such as an outage of the bucket or a long restore.

**Tests.** `test_status_counts_the_problems_that_need_an_operator` in `tests/reconciliation/test_readiness.py`, and `deploy/prometheus/alerts_test.yml`.
