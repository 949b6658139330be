# Records got 200 after their run's deletion

**Found by** the fault test, 0.5 s after a 204 during a partition. It was documented then.

**How it showed.** Replicas that were cut off from etcd acknowledged records and served reads of a deleted run.

**Cause.** Only the home group confirmed a tombstone. The replicas got one request whose failure was ignored, so that a run on dead
nodes could be aborted.

**Fix.** A tombstone is confirmed, and a client gets 204 or 410, only once every majority of each unfinished stream has a replica that
has retired the stream, or [consists of removed nodes](removed-node-serves-deleted-run.md).

- A new or cloned disk proves nothing about its node's previous process, which can form a majority with a peer that is cut off. Waiting for its
  recovery would make a run with lost disks undeletable, so it counts if all replicas answer.
- A disk that is too full for the tombstone creates an empty file with the run's ID, and refuses a store without that deletion until it has
  stored the tombstone. At first it retired the stream only in memory, and served it again after a restart on a restored etcd. Requiring the
  tombstone itself would refuse the deletion that frees the disk. Without a free inode either, the deletion gets 507.
- A list needs only the home group to store a tombstone, so a pending deletion blocks none.

The simulator had also excused a backup that lacked a run whose unconfirmed deletion a restore had undone between its two lists. Such a tombstone
now stays in the index of all runs, so the first list stores it on a majority.

**Cost.** Deleting an open run gets 503 while a majority of its nodes is down. It takes effect when they return, or after `accept-loss` on empty directories.

**What is open.** If a majority of a run's nodes is replaced, and their old processes reach only each other, they go on serving it. They see
what two nodes see while etcd and the third are down, when they must serve. Cloned successors cannot tell either. Successors on empty disks
can, and [wait for `accept-loss`](lost-home-majority.md). The simulator excuses only a request to a replaced
machine, while partitioned replaced processes are a quorum by themselves and one of them has been cloned.

**Test.** `tests/service/test_deletions.py`, and the checkers of the simulator and the fault test. On six real nodes, with a group paused and cut off from etcd, 0.3.0
acknowledged a record for each of the 9 runs whose deletion had got 204. Now all those deletions get 503, and 204 after the fault.
