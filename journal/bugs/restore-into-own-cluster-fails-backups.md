# Backups failed after a restore into the original cluster

**Found by** an independent tester (a model).

**How it showed.** A cluster returned to older disks, and took its runs in from its bucket. The next backup took a confirmed unpin and a
label edit for losses. The same followed `restore --run` and an edit.

**Cause.** A restore reset the run's versions, which a backup compares within one cluster ID.

**Fix.** A run that returns to the cluster that saved it keeps its `pin_version`, its `label_version` and its log of label edits.

**Cost.** A restore of edited runs requests the cluster's status once, for its ID.

**Test.** `test_edits_that_a_cluster_takes_from_its_own_bucket_fail_no_backup` in `tests/backup/test_bucket_restorer.py`, and
`test_edits_of_a_run_that_was_restored_into_its_own_cluster_are_no_loss` in `tests/backup/test_manifest_order.py`.
