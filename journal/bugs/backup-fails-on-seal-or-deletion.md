# A seal or a deletion during its export failed a backup

**Found by** an independent tester (a model), with no fault.

**Symptom.** `cluster backup` exited with 6 and lacked a run that was sealed or deleted while its records were exported. A 500 for one
run stopped the backup of all. A later tester found that 21 unreadable runs did too, and that a run which was sealed without records after
an accepted loss failed every backup.

**Cause.** The export ends when the log's segments are freed. The backup did not try again, kept the failure of a run that it then listed
as deleted, and caught only `UnavailableError`.

**Fix.** After an export that had begun, the backup reads the run again and repeats it, up to three times. Any error of one run is that run's
failure. The limit of 20 failures is gone: after every eighth, a list request shows whether the cluster still serves. An empty export matches an empty list of
record IDs.

**Cost.** Each unreadable run takes the client's timeout for a reduce, four runs at a time; `--timeout` shortens it.

**Test.** `test_backup_outlasts_exports_that_a_seal_or_a_deletion_breaks` in `tests/backup/test_backup_restorer.py`.
