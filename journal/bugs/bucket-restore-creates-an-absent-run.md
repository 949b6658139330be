# A restore from the bucket created a run that it named as absent

**Found by** an independent tester (a model).

**How it showed.** A run's object was lost. The restore named the run, but created it from an older segment, without its pin and labels. That blocked its restore from a backup.

**Cause.** The server created every absent run of a segment, and only the command knew that a newer one had decided it.

**Fix.** The command sends the IDs of those runs with each request.

**Cost.** Requests grow with the number of open runs.

**Test.** `test_run_that_is_named_as_absent_gets_no_older_value` in `tests/backup/test_bucket_restorer.py`.
