# Old files passed for a restart, and a run sealed without 5 of 10 records

**Found by** the developers (models) of 0.3.0, who recorded it as open. An independent tester (a model) showed it on real processes.

**How it showed.** During an etcd outage, two nodes were copied, acknowledged five more records, were killed, and started on the copies.
The run sealed without those records and without `lost_disks`.

**Cause.** The copies reached the last checkpoint. On the kernel of a process that had ended, any such directory counted as moved.
Files that were restored into the directory kept its inode, and so passed on any kernel.

**Fix.** The position of every commit was already in the supervisor's memory. That page is now a file in `/dev/shm`, named after the
directory's path and identity, so it lasts until a reboot. A restart compares the disk with it, which is exact for any rollback, also of a
block device or of a whole epoch. As a side effect, a killed node serves at once.

Without that file, a copy of a node that had not stopped cleanly is damaged. A restore in place shows in the ctime: of `identity.json`, which
a tool without timestamps rewrites, or of a log or checkpoint file whose mtime a tool has set. The start then gives `identity.json` a new inode,
so the verdict outlasts later writes. An upgrade had done the same by accident, which condemned every disk after a power loss; it now writes in place.

**Wrong guesses.** Inodes and ctimes alone: they miss `cp` of one segment, and condemn a current copy. A memory file named after the
cluster and node: two clusters from one backup would condemn each other. A rename also sets only the ctime, so a recycled segment would have
looked restored after a power loss; renames now set the mtime.

**Cost.** 4 KiB of `/dev/shm` for each directory, until a reboot. After a crash and a reboot, a current copy counts as damaged, and so do
files whose owner or mode was changed [after the crash](current-disks-counted-as-old.md). A process of
0.3.0 or earlier left no memory, so the first start after it follows the old rule; otherwise the copy of a killed cluster could not be upgraded.
[A block device across a reboot](../indistinguishable-disks.md) stays open.

**Tests.** `tests/replication/recovery/test_rolled_back_disks.py` and `tests/cluster/test_restored_files.py`. Random seeds now apply such rollbacks to a majority.

## A copy of a running 0.3.0 node, at its upgrade

Compare two executions on 0.3.0, in which C and etcd are down. Both end with a start of 0.4.0 on the copies, without a reboot:

1. A and B are killed, and then copied.
2. A and B are copied, acknowledge five more records, and are killed.

SIGKILL writes nothing, and 0.3.0 kept its last positions in anonymous memory. The copies, etcd and the machines are therefore the same in both, so 0.4.0
either accepts both or refuses both. Both rules were run on three real nodes of each release:

| Rule for another inode | In 1 | In 2 |
|---|---|---|
| The directory was moved, as 0.3.0 assumed | Seals 10 of 10 records | Seals 5 of 10 |
| The disk is damaged | 503; only the originals or `accept-loss` end it | The same 503 |

The second rule was not kept. Case 1 takes one step, and opened whole under 0.3.0, which an upgrade must preserve. Case 2 takes an etcd outage, a node that is down and a
rollback of the two others, all at the upgrade, and loses the same records without it. Stopping with SIGTERM, as the upgrade steps say, excludes both.

An independent reviewer (a model) found that argument sound, and the choice a trade: the second rule does prevent the loss, and refuses a copy that is current.
