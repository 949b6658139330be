# Full disks blocked reads although all nodes were up

**Found by** a review (a model) of the argument that [a read must write or refuse](deletion-frees-no-space.md#why-a-read-can-still-get-507). It covered only a node that is down.

**How it showed.** Two of three disks had no byte left, and the third stored a submission that got 507. Reads and exports that listed the third node then got 507 too.

**Cause.** A read writes the union of a majority's batches back, because it cannot tell which of them the other replicas have acknowledged.

**Fix.** If that fails for lack of space, it lists all replicas, and selects the batches that a majority holds. Every acknowledged batch and every earlier selection is among those, and every later majority has them.

**Cost.** Only after a 507: one more round of requests, which waits up to 1 s for a silent replica. The reducer's node still needs the whole selection, so if every replica lacks another part of it and all are full, the read gets 507.

**Test.** `tests/replication/test_quorum_reader.py`.
