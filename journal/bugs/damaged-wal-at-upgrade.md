# A damaged WAL of a killed 0.3.0 node rolled its metadata back

**Found by** an independent tester (a model).

**How it showed.** A byte of `witness.sqlite3-wal` changed after 0.3.0 was killed. The upgraded node had the run open instead of sealed, and voted with that copy.

**Cause.** SQLite takes the first invalid frame for the end of the WAL. The write count that shows [an old table](old-witness-table.md) begins with 0.4.0.

**Fix.** `storage/sqlite_wal.py` verifies a WAL before SQLite opens it. The first invalid frame is the end only if its checksum is not the expected one,
and at most one commit frame has the WAL's salt from there on. Otherwise the table is damaged: it is renamed and filled again, as after any other damage.

**Cost.** One pass over the WAL at the upgrade.

**Wrong guess.** The first fix took every invalid frame with the current salt for damage. SQLite writes a frame's header before its page, so a kill leaves one in a
reused WAL: at 1 of 277 sampled instants under creations. A single node then answered 503 for all runs. Requiring one commit frame still misjudged a torn commit frame.

**Open.** Damage to the last transaction has the same bytes as a crash within it, and rolls that one back (`tests/known_issues/test_damaged_wal_tail.py`).
So does damage that destroys the commit header before it, for both transactions.

**What no check can see.** A WAL that has lost all its last frames with their headers, by truncation, zeroes or removal, is the WAL of a process that was
killed before those commits. 0.3.0 stored their number nowhere else. That is [a rollback](../indistinguishable-disks.md), and the documented
upgrade excludes it unless the disk is full: SIGTERM merges and removes the WAL only if there is space.

**Test.** `tests/storage/test_sqlite_wal.py`.
