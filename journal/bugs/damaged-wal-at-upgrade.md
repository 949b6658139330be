# A damaged WAL of a killed 0.3.0 node rolled its metadata back

**Found by** an independent tester (a model).

**How it showed.** A byte of `witness.sqlite3-wal` changed after 0.3.0 was killed. The upgraded node had the run open instead of sealed, and voted with that copy.

**Cause.** SQLite takes the first invalid frame for the end of the WAL. The write count that shows [an old table](old-witness-table.md) begins with 0.4.0.

**Fix.** `migrations/sqlite_wal.py` verifies a WAL before SQLite opens it. The first invalid frame is the end only if its checksum is not the expected one,
and at most one commit frame has the WAL's salt from there on. Otherwise the table is damaged: it is renamed and filled again, as after any other damage.

**Cost.** One pass over the WAL at the upgrade.

**Wrong guess.** The first fix took every invalid frame with the current salt for damage. SQLite writes a frame's header before its page, so a kill leaves one in a
reused WAL: at 1 of 277 sampled instants under creations. A single node then answered 503 for all runs. Requiring one commit frame still misjudged a torn commit frame.

**Open.** Damage to the last transaction has the same bytes as a crash within it, and rolls that one back (`tests/known_issues/test_damaged_wal_tail.py`).
So does damage that destroys the commit header before it, for both transactions.

**What no check can see.** A WAL that has lost all its last frames with their headers, by truncation, zeroes or removal, is the WAL of a process that was
killed before those commits. 0.3.0 stored their number nowhere else. That is [a rollback](../indistinguishable-disks.md), and the documented
upgrade excludes it unless the disk is full: SIGTERM merges and removes the WAL only if there is space.

**Test.** `tests/migrations/test_sqlite_wal.py`.

## A killed node trusted its table

An independent reviewer (a model) agreed that no check can see every such loss, but not that nothing can be done. On real processes, A and B of 0.3.0 confirmed a pin
while C was down, and were killed. With one bit flipped in A's last transaction, or its WAL as before the pin, and etcd restored, the upgraded A and C served the run unpinned. B's return did not bring the pin back.

**Cause.** A process of an earlier release that had ended on this kernel counted as continued, so its node voted at once.

**Fix.** That now needs a clean stop. After a kill, the node votes once its peers have checked the store, as after a reboot. Both cases then wait for B, and keep the pin.

**Cost.** After a kill of the earlier release, an upgraded group of three serves only once all its nodes have started, a lost one on an empty directory.

**Test.** `tests/migrations/test_upgraded_nodes.py`.

**Still open.** The rollback itself is undetected, so it counts if every other disk with that change is lost too.

**The narrowed test.** Accepting a torn transaction took the last transaction's pages, checksums and page numbers out of `test_flipped_bit_is_detected`. The reviewer found that justified, since a kill leaves
a frame whose checksum fails, and flipped each bit of every frame header: only those of the last transaction pass. The test had also lost its only whole frame header, and now has all earlier ones.
A checksum that is off by one bit could be told from a torn page. That was not built, since it covers no other damage.

## A node that stopped on a full disk trusted its table

**Found by** the same reviewer.

**How it showed.** The same steps on real processes, but A got SIGTERM with 8 KiB free, and so kept its WAL. In 2 of 2 trials, the upgraded A and C served the run unpinned,
and B's return did not bring the pin back. Without a free byte, 0.3.0 failed to close its log, which counted as a kill.

**Cause.** A clean stop of an earlier release on this kernel still counted as continued, although it does not show that the table is current.

**Fix.** That exception is deleted: only a process whose memory has the write count is continued. In 2 of 2 trials, A and C answered 503, and a recovery with B kept the pin.

**Rejected.** Distrusting only a table with a WAL. The first open merges the WAL, so a start that failed before its epoch would erase the evidence. So would an operator who deletes the WAL for space.
Taking any invalid commit frame for damage after a clean stop. With 0.3.0's table, the torn commit frame of an earlier kill stayed behind a shorter transaction, under the current salt, so an intact table would be discarded.

**Cost.** Every upgrade from 0.2.0 or 0.3.0 is now like a reboot. Three real nodes, upgraded from 0.3.0 with 12 sealed and 3 open runs:

| Upgrade | Before | After |
|---|---|---|
| Plain, 3 trials | Ready in 2.7 to 3.0 s | 2.6 to 3.2 s |
| One node is lost | The others serve | 503 until it starts on an empty directory; 3.4 s later, all records and no `lost_disks` |
| All disks are full, and one node lacks 200 records | Lists and sealed results are served, and open runs get 507 | The same, and not all nodes pass `/readyz` |
| Space is then freed | The same sealed bytes on all nodes within 0.3 s; all records and no `lost_disks` | The same, within 0.5 s |

**Test.** `tests/migrations/test_upgraded_nodes.py`. Its first test had required two cleanly stopped nodes to serve without the third, which is this bug, and now requires the refusal.

**In 0.5.0,** the upgrade [refuses such a directory](../upgrade-preconditions.md). `tests/migrations/` has the tests.
