# A stopping replica counted as a spare

**Found by** the simulator, in seed 310002142 with an object store. The second cause was found by reading the code.

**How it showed.** A drained node was stopping, and waited for etcd to store its final checkpoint. An open run still had a replica there, and all members were ready, although wiping one would have blocked the run.

**Cause.** The stopping replica refused batches, but its open connections still answered the peers' probes with a healthy report.
Also, concurrent probes shared the set of departed nodes, so one that had started before a drained node failed could empty the set under a later one.

**Fix.** A replica whose log is closed gives no report. Only the probe that started last sets the departed nodes.

**Cost.** None.

**Tests.** `test_drained_node_counts_as_removed_while_its_stop_waits_for_the_store` and `test_earlier_probe_does_not_hide_a_drained_node_that_has_stopped_since` in `tests/reconciliation/test_deficits.py`.
