# Backups failed after a recovery from the bucket

**Found by** an independent tester (a model).

**How it showed.** After its last backup, a cluster had a label edit and an unpin. It was restored from its bucket and promoted, and every backup to the same location then exited with 6. The comparison of a backup with its parent had introduced this before any release.

**Cause.** The restore resets a run's versions, so nothing showed that the original had confirmed the edits.

**Fix.** A restored run keeps the original's versions in `original_versions`, by cluster ID. A backup compares them with an entry of that cluster. Copying them into the run's own versions was rejected, because their high part is the original's generation.

**Cost.** About 80 bytes of metadata for each restored run that was ever pinned or edited.

**Test.** `test_edit_in_the_bucket_excuses_only_what_an_earlier_backup_has` in `tests/backup/test_bucket_restorer.py`.
