# A run with the largest labels could not be restored

**Found by** an independent tester (a model).

**How it showed.** With 64 labels of 1,024 four-byte characters, the backup exited with 0 and every restore with 2.

**Cause.** The request that creates a run from its archives holds the labels twice, within 512 KiB.

**Fix.** Such a run is restored record by record, whose requests hold one set of labels each.

**Cost.** That run is restored at the speed of an open one.

**Test.** `test_runs_with_the_largest_labels_are_restored` in `tests/backup/test_manifest_order.py`.
