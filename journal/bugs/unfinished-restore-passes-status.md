# The status passed during an unfinished restore

**Found by** an independent tester (a model).

**How it showed.** The restore of a sealed run with late records was killed after its archives were installed. The run answered 503, and the status exited with 0.

**Cause.** The status looked for `is_restoring` only among active runs, and this run had no open stream yet.

**Fix.** A node notes every restoring run that it sees. Counting such a run as active was rejected: stores of 0.5.0 would lack its second key.

**Cost.** None.

**Test.** `test_restore_that_ends_before_the_late_records_fails_the_status` in `tests/backup/test_backup_restorer.py`.
