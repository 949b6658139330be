# The status failed for an unacknowledged batch that no node had

**Found by** an independent tester (a model).

**How it showed.** The only node with an unacknowledged batch lost its disk after a peer had listed that batch. `cluster status` then said until the seal that the run lacked replicas.

**Cause.** `Repairer` counted a batch as missed until the node had it.

**Fix.** It also stops once all peers have listed the stream and none has a batch that the node lacks. A silent peer keeps the count. If the batch was acknowledged, a majority has lost its disks,
and those nodes block the run and report that. This has no cost.

**Test.** `test_status_ignores_an_unacknowledged_batch_that_no_node_has` in `tests/replication/recovery/test_repair.py`. The test after it checks that an acknowledged batch is still reported.
