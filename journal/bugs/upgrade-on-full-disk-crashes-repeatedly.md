# An upgrade from 0.4.0 on a full disk crashed repeatedly

**Found by** an independent tester (a model).

**How it showed.** With 7,000 runs and no free byte, the upgraded replica crashed 15 times in 40 s. No run could be deleted, and 0.4.0 refused the directory by then.

**Cause.** The first start indexes the unsettled runs. That used up the ballast, and its `StorageFullError` ended the process.

**Fix.** A start builds the index only if the disk has as much free space as the table takes, and ignores a disk that fills meanwhile. Until a start has built it, the table keeps its format version, and the list of unsettled runs scans the copies.

**Not built.** A refusal before the upgrade. The manual promises that such a directory opens, and once another node has been upgraded, 0.4.0 can no longer delete runs.

**Cost.** Until its first restart with free space, the node reads all copies where it would read the unsettled ones.

**Test.** `test_table_of_0_4_0_opens_on_a_full_disk_without_its_index` in `tests/migrations/test_data_directory.py`. It replaces an expected failure that required the refusal.
