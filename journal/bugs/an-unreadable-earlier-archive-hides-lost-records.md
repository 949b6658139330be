# An unreadable earlier archive hid lost records from a backup

**Found by** an independent tester (a model).

**How it showed.** A return to older disks cut an open run from 50 records to 5, and the bucket answered two reads of the earlier archive
with 404. The backup exited with 0.

**Cause.** After two failed reads, the records were not compared.

**Fix.** The new archive's count is then compared with the earlier entry's. Failing the run in any case was rejected: an archive that is
really lost would block every later backup of a sound run.

**Cost.** One more read of the new archive. A loss that new records outnumber stays hidden, which is a known issue.

**Test.** `tests/backup/test_manifest_order.py`.
