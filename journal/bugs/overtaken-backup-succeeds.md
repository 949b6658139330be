# A backup that two others had overtaken succeeded without its parent

**Found by** an independent tester (a model).

**How it showed.** In a bucket, a slow backup outlasted two others and a pruning. It exited with 0, and its manifest could not be restored.

**Cause.** The conditional write of the next number was the only exclusion, and pruning frees that number.

**Fix.** The backup lists the manifests after its write. If a later one exists that is not its child, it removes its own and exits with 4. Every manifest is also read back.

**Cost.** One listing and one download for each backup.

**Test.** `test_backup_that_is_overtaken_fails_although_pruning_has_freed_its_name` in `tests/backup/test_manifest_order.py`.
