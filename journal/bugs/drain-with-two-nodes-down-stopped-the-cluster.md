# A drain with two of five nodes down stopped the cluster

**Found by** an independent tester (a model).

**How it showed.** With a and b down, `cluster drain e` exited with 0. Sealed results and creations then got 503, and `undrain` changed nothing. When a and b started on empty disks, the cluster asked for `accept-loss --all`.

**Cause.** The replication factor fell to 3, and the new home group was a, b and c. Its handoff began without asking those nodes. During a handoff a request needs a quorum of both groups, and a handoff cannot be abandoned.

**Fix.** A handoff begins only after a quorum of each target has voted under the current layout. That excludes nodes that are down, and empty disks that are not admitted yet. The old group serves until then, and an undrain cancels the plan. The plan still ignores the nodes' health, so that all nodes compute the same one.

**What failed.** The first test pinned a run, and failed whenever that run's own replicas were the two stopped nodes.

**Cost.** One more round of requests for each handoff. Such a drain waits until one of the two nodes returns or is removed, and the status names the handoff.

**Open.** A target that loses its quorum after that vote still stops its slots, as it would just after the handoff (`tests/known_issues/test_interrupted_handoffs.py`). Nothing is lost. Neither remedy was built:

| Option | Obstacle |
|---|---|
| Store a layout that returns the slots to the source | If etcd is restored to the middle of a handoff that has ended, the source cannot tell. With the target down, it would answer without what the target has confirmed since |
| The same, once a quorum of the source has promised to give no final audit | Safe, but each node must store that promise and its final audits, and a recovery must order two successors of one layout |

**Test.** `test_handoff_does_not_begin_while_its_target_has_no_quorum` in `tests/replication/witness/test_homes.py`.

**A second look** designed the promise in detail, and did not build it. A source node would store its final audit, and refuse a layout that abandons that handoff.
If the audits and the abandonment each reach only a part of the source, neither has a quorum, so the abandoning layout must still be able to end in the target. A wiped disk loses its audit, so its admission would need the target too.
That is a second consensus protocol, for two failed nodes of a group of three. The same two failures one second later stop the same run IDs, which the fault model allows.
