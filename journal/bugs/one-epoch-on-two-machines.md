# Two histories gave one epoch to two machines

**Found by** the simulator, in a random seed.

**How it showed.** A node was replaced while a snapshot of etcd was in place, and then the newer store was put back. That had the same epoch for
a restart of the old machine. The replacement went on running, its peers dialed the old address, and no node could vote.

**Cause.** A replica compared only the number of its epoch with the store.

**Fix.** It also compares the directory ID and the addresses, and restarts into a new epoch if they differ. That costs nothing.

**Test.** `test_node_takes_another_epoch_if_the_store_has_given_its_own_to_another_machine` in `tests/replication/witness/test_store_loss.py`.
