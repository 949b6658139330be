# A node was ready before it had written the second copy of a record

**Found by** the simulator: seed 100000909 at 97e89d1d.

**How it showed.** Two nodes acknowledged a record, and one of them was destroyed. The third had received the batch, but its disk was slow. It passed `/readyz` while the record was on one disk. Wiping that disk would have lost the record if the slow node had then crashed or failed to write.

**Cause.** The comparison of copies reads the batch store, which lists a batch from the moment it is queued for the log.

**Fix.** If any peer has failed or is removed, the probe flushes the log after the comparison, and fails if that takes over 1 s.

**Not built.** A peer's report of its copies can also list unwritten batches. A flush there would let one stalled disk make the other nodes unready. That peer's own probe fails until it has written them.

**Cost.** While a peer is down, and in a cluster that has a removed node, a probe waits for the pending commit of the log. A node whose disk stalls is then unready.

**Test.** `test_node_is_unready_until_it_has_written_the_batches_of_a_destroyed_peer` in `tests/reconciliation/test_deficits.py`.
