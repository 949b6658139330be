# A backup accepted a short export of late records

**Found by** a developer (a model).

**How it showed.** An export of late records that ended between two lines, without a transfer error, was saved as whole.

**Cause.** The backup compared a sealed run's export with its digest, and an open run's with its count. It compared late records with nothing.

**Fix.** It counts the late records first. An export with fewer is repeated, and after four attempts the run is among the backup's failures.

**Cost.** One request for each run with late records.

**Test.** `test_backup_refuses_an_export_that_lacks_its_last_record` in `tests/backup/test_unreadable_runs.py`.
