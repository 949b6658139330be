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

## A killed node trusted its table

An independent reviewer (a model) agreed that no check can see every such loss, but not that nothing can be done. On real processes, A and B of 0.3.0 confirmed a pin
while C was down, and were killed. With one bit flipped in A's last transaction, or its WAL as before the pin, and etcd restored, the upgraded A and C served the run unpinned. B's return did not bring the pin back.

**Cause.** A process of an earlier release that had ended on this kernel counted as continued, so its node voted at once.

**Fix.** That now needs a clean stop. After a kill, the node votes once its peers have checked the store, as after a reboot. Both cases then wait for B, and keep the pin.

**Cost.** After a kill of the earlier release, an upgraded group of three serves only once all its nodes have started, a lost one on an empty directory.

**Test.** `tests/simulator/test_upgrade_after_kill.py`.

**Still open.** The rollback itself is undetected, so it counts if every other disk with that change is lost too. A WAL that a clean stop leaves on a full disk is still trusted.
The same rule could cover it, but was not tried: it would also make that node recover its open runs from peers, without space.

**The narrowed test.** Accepting a torn transaction took the last transaction's pages, checksums and page numbers out of `test_flipped_bit_is_detected`. The reviewer found that justified, since a kill leaves
a frame whose checksum fails, and flipped each bit of every frame header: only those of the last transaction pass. The test had also lost its only whole frame header, and now has all earlier ones.
A checksum that is off by one bit could be told from a torn page. That was not built, since it covers no other damage.
