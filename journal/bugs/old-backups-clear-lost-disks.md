# Old backups cleared a true `lost_disks`

**Found by** an independent tester (a model). The fix for [false marks](false-lost-disks.md) had caused it.

**How it showed.** A and B are copied after a clean stop. With C down, they then confirm five more records and a pin, and lose their disks and etcd. C recovers
with `--allow-missing-nodes`, and A and B start on the copies, on new machines. The seal had 5 of 10 records and no `lost_disks`; 0.3.0
named both nodes. A recovery from those copies without the option lost the records silently in both releases.

**Cause.** A copy from a clean stop counted as the disk itself. At an ordinary start that is right, since etcd has the node's last epoch and
exposes an old copy. A lost store has only the epochs that the remaining disks saw.

**Fix.** In a recovery, and at its first start after one, a directory whose last checkpoint was written under another inode proves nothing
(`witness/copied_directory.py`), unless its machine remembers that checkpoint's process as the node's last. It contributes its runs and records,
counts as missing, and removes no mark. A run that reaches the store only through such a disk, or a damaged one, is marked with that
disk too; it used to name only the others.

**Cost.** A recovery from a majority of copies needs `--allow-missing-nodes`. Their runs then report `lost_disks` even if the copies were current.
A copy is the node's disk once it has begun an epoch.

**Why that false mark stays.** Compare the case above with one in which A and B never start again after the copies are taken. The copies,
C's disk, the empty store and the new machines' memory have the same bits in both. So both runs are marked or neither is, and the first has lost records.
`tests/known_issues/test_recovery_from_current_copies.py` shows the false mark.

**Not detected.** A copy of the block device keeps its inodes, so after a reboot it [passes for the disk](../indistinguishable-disks.md) and removes its marks.
If etcd is restored to the same clean stop as the copies, and C has been down since, no recovery begins. All bits are those after a move of A and B to
new machines, which must serve unmarked (`tests/known_issues/test_backups_with_restored_store.py`).

**Attempt.** A start counted every copy from a clean stop as damaged unless its machine's memory vouched for it. In the simulator, etcd and all three disks had the same
bytes before the last start in these cases:

| Case | Now | With the attempt |
|---|---|---|
| A, B and etcd restored, after five more records | Seals without them | 503 |
| A and B moved, nothing lost | Seals | 503 |
| The whole cluster moved, nothing lost | Seals | 503 |

Equal inputs give equal replies, so no rule separates the first two rows. One could exempt the third, but restoring all three disks and etcd has that row's bytes and
loses the same records. The attempt was dropped: a plain move would need `accept-loss`, and leave a false `lost_disks` on its runs for good.

**Test.** `tests/replication/witness/test_recovery_from_backups.py`.

**Review.** An independent reviewer (a model) found both arguments sound: in each pair of histories, all remaining disks, the store and the machines' memory are equal. The attempt shows that the loss can be traded for a false `lost_disks` after every move, but not removed.
