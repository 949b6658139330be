# An unpromoted copy removed a run from its original's backups

**Found by** an independent tester (a model).

**How it showed.** A restored copy backed up to its original's location, deleted a run, and backed up again with exit code 0. Pruning removed the archive, and the original's backups then failed.

**Cause.** The copy's first backup put its own cluster ID into every entry, so the runs no longer counted as the original's. An incremental backup also omitted the check.

**Fix.** An unpromoted copy's entry has `is_shared` if the previous one has it or is from another cluster. Both kinds of backup use one comparison.

**Cost.** An unpromoted copy's backup reads the earlier manifests once more. Manifest format 5 has a further field.

**Test.** `test_own_backups_of_a_restored_copy_do_not_replace_its_promotion` in `tests/backup/test_manifest_order.py`.
