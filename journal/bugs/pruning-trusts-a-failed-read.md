# Pruning removed an intact archive after one failed read

**Found by** an independent tester (a model).

**How it showed.** A run's newer archive was damaged, and the bucket answered one read of the older one with 404. Pruning removed the older one, the only intact copy.

**Cause.** An old archive that was missing or damaged counted as empty, so the kept one was not verified either.

**Fix.** The kept archive is verified in that case too, and a file that failed its read is not removed. A listed manifest that is reported missing stops the pruning.

**Cost.** An old archive that really is damaged stays until the operator deletes it.

**Test.** `test_pruning_removes_no_archive_that_it_has_failed_to_read` and `test_pruning_removes_no_manifest_that_it_has_failed_to_read` in `tests/backup/test_manifest_order.py`.
