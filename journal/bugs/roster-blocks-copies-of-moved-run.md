# A sealed run with a roster was never copied again after it had moved

**Found by** an independent tester (a model), on real processes, before the release of 0.4.0.

**How it showed.** A run with a roster was evacuated while open, and then sealed. A later drain of one of its nodes never ended, and after a
removal its records stayed on two nodes.

**Cause.** A roster [follows its run's primary stream](roster-on-other-nodes.md), which after an evacuation has a higher index. The roster's
move failed because the primary stream had not moved, and the reconciler stopped at a run's first failing stream.

**Fix.** The reconciler works on every stream of a run, and then raises the first error. One lost archive therefore delays no other either.

**Cost.** None.

**Test.** `test_sealed_run_whose_roster_precedes_its_primary_stream_gains_replicas` in `tests/reconciliation/test_redundancy_check.py`.
