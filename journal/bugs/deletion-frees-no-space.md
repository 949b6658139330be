# A deletion on a completely full disk freed nothing, or was refused

**Found by** an independent tester (a model).

**How it showed.** Three runs shared the log of one node on a 500 MB file system, and another program took the last byte. On ext4, deleting two of
them left 0 MiB free. On btrfs, both deletions got 507.

**Cause.** Compaction copies a segment's live batches before it frees the segment, and btrfs needs new blocks for a tombstone. The reserve was only
a threshold, which binds no other program.

**Fix.** The file `ballast` holds that space: the size of the largest segment that runs share, and the margin that compaction leaves. The node truncates it when
no compaction fits, and by 1 MiB when a tombstone does not. It grows again as far as half of the reserve stays free. In the case above, 86 MiB are
then free on ext4, and 102 MiB on btrfs.

**Rejected.** Punching holes or truncating a segment in steps: either looks like damage to an older checkpoint. Allocating the full size at
the start: every local cluster would take 128 MiB for each node.

**Cost.** 2 MiB for each node, and about 128 MiB once runs share a full segment. The file follows the log twice a second. A program that keeps writing
can take the released space, as it would take what the deletion frees. On btrfs the first copy did not fit in the reported space, and the replica restarted once.

**Test.** `tests/storage/test_ballast.py`. The deletion's earlier test used a disk to which no removal returned space. It now uses one that counts its files.

## Why a read can still get 507

A has a record that C lacks, both disks are full, and B is down (`tests/known_issues/test_full_disks.py`). Once the ingress has restarted, A and C cannot tell two cases apart:

1. B has stored the record, so it was acknowledged, and the read must include it.
2. B has not. If the read includes it, a later one from B and C omits it, unless one of those has stored something since.

So the read must write to C's disk, or refuse. Storing only that the record exists, there or in etcd, would fail the later read, with one node down. Ballast
cannot cover the copy, since C may lag by any amount. With B up, [no copy is needed](full-disks-blocked-reads-with-all-nodes-up.md).
