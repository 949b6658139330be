# An old block device took its missed epoch again, and counted as current

**Found by** a review (a model) of a script that had been changed to avoid this order of events.

**How it showed.** A and B acknowledged a record in A's epoch 2. etcd was restored to before that epoch, A's device was rolled back to epoch 1, and B lost its log.
If A started before any node had refused the store, it got epoch 2 again. After the recovery only B counted as damaged, and an export omitted the record.

**Cause.** B's copy of A's entry proved that an epoch 2 had run, but the entries of the two starts were equal.

**Fix.** A disk draws a random claim ID when it claims an epoch in its checkpoint file, and the node's entry keeps the IDs of the last eight epochs. A witness refuses a store with another ID for one of them.
The recovery then stores an epoch that neither copy has claimed, so the existing rule for a missed epoch applies to the log and to the votes.

| Option | Outcome |
|---|---|
| A random ID for each start | Not built. An intact disk that crashes after its commit takes the same epoch from a restored store, and would count as old |
| Only the last epoch's ID | Not built. One more restart of the old device would hide the evidence |
| The same rule for a disk that returns after the recovery | Omitted. It would condemn the disk that has taken part, and the returning one has missed an epoch anyway |

**Cost.** Up to about 80 bytes in a node's entry. After such a conflict the newer copy counts as old too, because the other one may have confirmed records.
The conflict goes unnoticed if the old device restarts eight times before a peer with the lost entry returns, or if no remaining peer has stored that entry.

**Tests.** `tests/replication/witness/test_reclaimed_epochs.py`, and one of `merge_nodes` in `tests/metadata/test_history.py`.
