# A full disk refused the deletion that would free it

**Found by** an independent tester (a model), on real processes.

**How it showed.** Another program took the last byte of all disks. A deletion got 507, and so did every list and backup after it.

**Cause.** `witness.sqlite3` and its journal had to grow to store the tombstone, and a list stores each unconfirmed tombstone first.

**Fix.** `SqliteTable` keeps 256 KiB or more of free pages in its file, and a journal of 512 KiB. A separate file that is removed when needed was
rejected: the other program would take its space.

**Cost.** About 1 MiB for each node, and one more transaction for each 256 KiB of growth. A copy-on-write file system needs new blocks to
overwrite a page, so there the node [releases ballast](deletion-frees-no-space.md).

**Test.** `test_small_writes_need_no_further_disk_space` in `tests/storage/test_sorted_table.py`.
