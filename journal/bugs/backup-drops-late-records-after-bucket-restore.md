# After a restore from the bucket, a backup dropped late records

**Found by** an independent tester (a model).

**How it showed.** A backup had five late records that were not uploaded yet. After a restore from the bucket, the next backup and the pruning exited with 0, and the records were gone.

**Cause.** The restore marks such a run with `lost_disks`, and the backup took any new mark for a loss that an operator had accepted. The restore did not name the run.

**Fix.** A loss is excused only by a disk that this cluster has given up since the earlier entry. The restore names the run. Pruning keeps the records even after an accepted loss.

**Cost.** Backups to the same location exit with 6 until the run is restored from its earlier manifest.

**Test.** `test_late_records_that_only_a_backup_has_are_named_and_stay` in `tests/backup/test_bucket_restorer.py`.
