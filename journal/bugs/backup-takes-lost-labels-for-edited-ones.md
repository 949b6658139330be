# A backup took lost labels for edited ones

**Found by** a developer (a model), by reading.

**How it showed.** After a return to older disks, two edits of another label let a backup succeed without the lost label.

**Cause.** The backup compared only `label_version`, which counts the edits of whichever history the cluster has.

**Fix.** An entry has the keys of the run's last label edits. A later version counts only if its log continues the saved one.
The pruning of the bucket's segments had the same mistake, and compares the logs too.

**Cost.** 15 bytes in an entry for each of up to 64 edits. More than 63 edits between two backups still excuse a lost label.

**Test.** `test_edits_after_a_return_to_older_disks_excuse_no_lost_label` in `tests/backup/test_manifest_order.py`.
