# A restored deleted run lost its `sealed_at`

**Found by** an independent tester (a model).

**How it showed.** After a backup and a restore, the list of deleted runs had `sealed_at: null` for runs that had been sealed.

**Cause.** A restore creates such a run and deletes it, without the seal that sets the time.

**Fix.** The deletion carries the manifest's `sealed_at`.

**Cost.** None.

**Test.** `test_restored_deleted_runs_keep_their_times` in `tests/backup/test_backup_restorer.py`.
