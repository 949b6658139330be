# A backup took lost labels for edited ones

**Found by** a developer (a model), by reading.

**How it showed.** After a return to older disks, two edits of another label let a backup succeed without the lost label.

**Cause.** The backup compared only `label_version`, which counts the edits of whichever history the cluster has.

**Fix.** An entry has the keys of the run's last label edits. A later version counts only if its log continues the saved one.
The pruning of the bucket's segments had the same mistake, and compares the logs too.

**Cost.** 15 bytes in an entry for each of up to 64 edits.

**Later.** More than 63 edits still excused a lost label, and against a manifest of 0.5.0, any earlier unpin excused a lost pin. In those cases the backup now asks whether the cluster has lost the
mark of that manifest's cursor, which proves a return to older disks. An edit that really followed the return then fails the backup too, until the label or the pin is set again.
Nothing is proved for a manifest without a cursor, after 50,000 changed runs, or after a recovery of the metadata. The promotion of a cluster with a bucket also hides the return
from a manifest of 0.5.0, and from any manifest if the cluster has ever had a recovery.

**Test.** `test_edits_after_a_return_to_older_disks_excuse_no_lost_label` in `tests/backup/test_manifest_order.py`.
