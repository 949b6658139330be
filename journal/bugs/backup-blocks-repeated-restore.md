# A backup after an interrupted restore blocked its repetition

**Found by** an independent tester (a model).

**How it showed.** A restore stopped after 4 of 40 sealed runs, and a scheduled backup ran. The same restore then exited with 2.

**Cause.** The backup recognized an unfinished restore by a run with `is_restoring`, but sealed runs are created in one step.

**Fix.** A restored copy keeps the earlier entries of the runs that it lacks until it is promoted.

**Cost.** None.

**Test.** `test_restore_that_is_interrupted_between_sealed_runs_can_be_repeated_after_a_backup` in `tests/backup/test_manifest_order.py`.
