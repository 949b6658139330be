# A sparse copy of the ballast held no space

**Found by** an independent tester (a model).

**How it showed.** After a move with `rsync -aS`, two deletions on a full disk freed 0 MiB instead of 152.

**Cause.** The node took the file's size for its allocation.

**Fix.** Each start truncates a sparse ballast, which then grows again. Comparing the allocation at every poll would never converge on a file system that does not store zeroes.

**Cost.** One `stat` for each start.

**Test.** `tests/storage/test_ballast.py`.
