# A restore deleted a run that another had finished

**Found by** an independent tester (a model).

**How it showed.** The deletion of one restore was delayed. A restore of an earlier manifest finished the run, which
acknowledged 20 records. The deletion then arrived, and both restores exited with 0.

**Cause.** The restore checked the run's state, and then sent an unconditional deletion.

**Fix.** The commit itself requires that the run has served no client.

**Cost.** None.

**Test.** `tests/backup/test_backup_restorer.py`.
