# A read error in one archive stopped every full backup

**Found by** an independent tester (a model).

**How it showed.** With `EIO` on one archive of a backup directory, `backup --full` exited with 2, named no file and wrote no manifest.

**Cause.** Only a failed checksum counted as damage.

**Fix.** The directory reports `EIO` as damage of that file, so the backup replaces it. A read error can pass, so pruning removes no file that it could not read.

**Cost.** An old manifest that stays unreadable stops pruning until an operator removes it.

**Test.** `test_archive_with_a_read_error_is_repaired_and_not_pruned` in `tests/backup/test_manifest_order.py`.
