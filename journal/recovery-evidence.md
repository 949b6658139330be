# Evidence that outlasts a metadata recovery

## Problem

Each recovery system held by itself: checkpoints in etcd proved damaged disks, and the disks' copies
proved a damaged etcd. Scripts that combined the two lost records silently.

| Script, three nodes, the third one down for 9 of 10 records | Before |
|---|---|
| etcd restored, and `log/` removed on the other two | Sealed 1 record, no `lost_disks` |
| Sealed, etcd emptied, `--allow-missing-nodes`, then both disks return | Both deleted their archive; sealed again with 1 record |
| etcd emptied under running nodes | The list was empty, and so was a backup that `restore` then chose |

The scripts are `tests/replication/witness/test_metadata_recovery.py`. Each fails without the changes below.

## Checkpoints after a recovery

A recovery ignored old checkpoints because they can list segments that have since been freed.

| Option | Outcome |
|---|---|
| Trust the restored checkpoint | Every disk looks damaged after an ordinary restore |
| Trust it if it is no older than the revision that the witness table stored before freeing | Not built. It proves nothing with an older or empty store, and SQLite cannot write that revision on a full disk, which is when segments must be freed |
| A marker with the freed segment numbers, over all epochs | Not built. A rolled-back disk frees its own short copy of a segment, and would then match the full one |
| The checkpoint on the node's disk too, with the highest segment number of its epoch | Chosen |

The local copy proves a missing log when the store is empty, and excuses exactly the segments that the
same epoch released. Two files are overwritten in turn, so the write needs no free block and a torn one
leaves the other. It costs one fdatasync for each checkpoint, at most 10 a second in the cluster, off the
path of acknowledgements. The revision in the witness table, and a read at each poll, went away.

If even that write fails for space, as it can on a copy-on-write file system, both files are removed and
segments are still freed. A restore in that window can cause a false refusal, but no loss.

A disk rolled back to an earlier epoch has a consistent local checkpoint. Comparing its epoch with the
node's is not enough, since an interrupted start also raises the latter. So an undamaged disk claims an
epoch before it commits it.

## Disks that return after a forced recovery

"The store lacks it, so no majority had it" is true only if the recovery heard a member of every majority.
The generation now records the last recovery that did not.

| Option for an older disk that has more than the store | Outcome |
|---|---|
| Always adopt its value | Not built: an unconfirmed deletion would take effect days after its 503 |
| Move conflicting archives aside and go on | Not built: batches in the log share the stream's ID, so they would be dropped, or mixed into a run that was created again |
| Merge if nothing contradicts it, else refuse to start | Chosen. The directory stays untouched |

The fence must be merged as well as the seal. Otherwise a disk with only the fence returns first, the run
acknowledges more, and the seal on the next disk lacks those records.

Marking runs with `lost_disks` seemed redundant, since an empty disk is caught by its checkpoint. It is
not: a disk that has lost only its witness table has an intact log from which the sealed batches were
freed. The price is that an open run keeps the mark even if all disks return whole.

Random seeds then found that a forced recovery can forget epochs too. Two empty disks began epoch 1 again,
a third disk returned with a run that was opened in their first epoch 1, and they served it as intact and
empty. Marking that run would not do: the two could still seal without the third's records. Epochs after a
forced recovery now start at 100,000 times its number, so the old ones are in no disk's history.

## Removed nodes

Replacing the removed replicas of an open stream would change its identity on every witness, and strand
each ingress that has cached the group. Shrinking it would acknowledge on one disk. So the removal is
refused: an empty node under the old name and `accept-loss` already do the job. Runs that removals have cut
off anyway are found by the sweep that each removal starts.

## Starts

Two waits could never end: the commit of an epoch under a generation that had changed, and the first
poll of a store that went stale just after that commit. Random seeds found the second once the first was
fixed. Both now restart the node, whose first step alone can report or recover the store.
