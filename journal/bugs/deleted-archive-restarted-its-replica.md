# An archive that was deleted during its installation restarted the replica

**Found by** a developer (a model), in [a test that deleted archives in a loop](test-deleted-archives-that-the-log-rebuilt.md).

**How it showed.** The replica process exited with `FileNotFoundError`, and its node started it again. No record was lost.

**Cause.** `ArchiveStore` read each file's size after the rename and the fsync of the directory.

**Fix.** It reads the size before the rename, and `LocalDisk.rename` ignores a missing file when it sets the times. An independent tester (a model) found that second call. The periodic check then finds the file missing, as it does after any later deletion. This has no cost.

**Test.** `test_archive_that_is_deleted_during_its_installation_is_marked_as_damaged` in `tests/storage/test_archive_store.py`.
