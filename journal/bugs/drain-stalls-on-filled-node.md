# A drain stalled on a node that it had filled

**Found by** an independent tester (a model).

**How it showed.** 16 of 40 archives stayed on a draining node, although three others had room. Each waiting archive
also logged a warning twice a second.

**Cause.** Free space was checked only when a replica was added. All moves committed before their copies filled the
node.

**Fix.** A move is planned again as if a full replica without the archive were draining. A run's lack of space is logged
once.

**Cost.** None. From the code, one archive that exceeds the free space of a node above its reserve still waits; that was
not reproduced.

**Test.** `test_drain_replaces_a_node_that_fills_after_it_was_chosen` in `tests/replication/test_full_disks.py`.
