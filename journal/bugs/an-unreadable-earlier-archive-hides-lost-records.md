# An unreadable earlier archive hid lost records from a backup

**Found by** an independent tester (a model).

**How it showed.** A return to older disks cut an open run from 50 records to 5, and the bucket answered two reads of the earlier archive
with 404. The backup exited with 0.

**Cause.** After two failed reads, the records were not compared.

**Fix.** The new archive's count is then compared with the earlier entry's. Failing the run in any case was rejected: an archive that is
really lost would block every later backup of a sound run.

**Cost.** One more read of the new archive.

**Later.** That missed a loss which new records outnumber, and any loss of late records. A backup now saves the IDs of such archives in a file of their own, which the
record set digest verifies, and compares those. In the manifest, the IDs would be repeated for every open run in every backup. The cost is one more file, with the size of the IDs,
for each archive of an open run or of late records, and one more deletion for each pruned archive.

**Test.** `tests/backup/test_manifest_order.py`.
