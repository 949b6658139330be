# The newest manifest could hold the older state

**Found by** an independent tester (a model).

**Symptom.** Of two overlapping backups, the one that began first ended last. `restore` took its manifest, and a run that was sealed
with 100 records came back open with 10.

**Cause.** A manifest got its number at its end, without a lock, and only run IDs were compared with its predecessor.

**Fix.** A backup locks its directory, and a second one is refused. `backup/manifest_order.py` compares each run with its last saved
entry: a lost record, late record, seal or deletion is a failure of that run. `restore` makes the same comparison, for the directories that
earlier releases wrote. With the lock, a backup also removes the temporary files of killed ones. It now syncs the parents of the directories
that it creates.

**Tests.** In `tests/backup/test_backup_restorer.py`: `test_backup_that_overlaps_another_is_refused` and
`test_newest_manifest_is_never_an_earlier_state`.
