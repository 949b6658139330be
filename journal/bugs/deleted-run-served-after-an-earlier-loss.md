# A deleted run acknowledged records, because an earlier loss excused replaced nodes

**Found by** a developer (a model) who read the code. A script then reproduced it in the simulator.

**How it showed.** An open run lost a majority of its disks, the loss was accepted, and the nodes recovered. The same nodes were later replaced while their old processes kept running behind a partition. A deletion succeeded at once, and the old processes then acknowledged a record for the deleted run. Without the earlier loss, the deletion waits for `accept-loss`.

**Cause.** The confirmation of a deletion excused a replaced disk if the stream's losses had its node's name, whatever the epoch. It also excused every node that the last forced recovery had omitted, for all later replacements.

**Fix.** The replica judges its own disk by the rule that the recovery of a stream uses: an acceptance covers only the disks that precede the one which ran its epoch. A forced recovery counts as an acceptance at the node's first epoch after it. `Node.is_loss_accepted` counts only if the entry is as new as the reply.

**Cost.** Such a deletion needs another `accept-loss`. So does one whose replicas were omitted by a forced recovery before the last, if they are still on disks that have not recovered the run.

**Test.** `test_deletion_waits_for_nodes_that_were_replaced_after_an_earlier_loss` in `tests/replication/witness/test_lost_homes.py`. The next test there shows that one acceptance still suffices for one loss.
