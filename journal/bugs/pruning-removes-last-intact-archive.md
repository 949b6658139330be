# Pruning removed a run's last intact archive

**Found by** an independent tester (a model).

**How it showed.** A run was backed up while open, and again once sealed. One bit of the newer archive flipped. Pruning exited with 0, and no intact archive remained.

**Cause.** Pruning read only manifests.

**Fix.** It verifies the kept archive, and that it has every record of the one to remove. Otherwise the old manifest stays for that run.

**Cost.** A read of both archives.

**Test.** `test_pruning_keeps_an_archive_whose_successor_is_damaged` in `tests/backup/test_manifest_order.py`.
