# A damaged WAL of a killed 0.3.0 node rolled its metadata back

**Found by** an independent tester (a model).

**How it showed.** A byte of `witness.sqlite3-wal` changed after 0.3.0 was killed. The upgraded node had the run open instead of sealed, and voted with that copy.

**Cause.** SQLite takes the first invalid frame for the end of the WAL. The write count that shows [an old table](old-witness-table.md) begins with 0.4.0.

**Fix.** `storage/sqlite_wal.py` verifies a WAL before SQLite opens it. The first invalid frame is the end only if its checksum is not the expected one,
and the WAL's salt occurs nowhere from there on. Otherwise the table is damaged: it is renamed and filled again, as after any other damage.

**Cost.** One pass over the WAL at the upgrade. A frame that the crash itself has torn has the same bits as a damaged one, so that table is filled again too.

**What no check can see.** A WAL that has lost all its last frames with their headers, by truncation, zeroes or removal, is the WAL of a process that was
killed before those commits. 0.3.0 stored their number nowhere else. That is [a rollback](../indistinguishable-disks.md), and the documented
upgrade excludes it: SIGTERM merges and removes the WAL.

**Test.** `tests/storage/test_sqlite_wal.py`.
