# Nodes on empty disks finished a forced recovery without the intact ones

**Found by** an independent tester (a model). 0.5.0 has it too.

**How it showed.** Five nodes lost etcd and three disks, and all restarted with `--recover-metadata --allow-missing-nodes`. The three empty nodes finished the recovery within a second, and served a store without runs.
A sealed run got 404, an open one was created again without its records, and the intact nodes then exited. Without `--allow-missing-nodes`, an empty node exited instead.

**Cause.** The node that begins a recovery restarts before it stores its list of the nodes. Until then, the store listed only the empty nodes, which were enough to look like a whole cluster.

**Fix.** The transaction that begins a recovery adds an entry for its node if the store has none. No node rebuilds while that node is silent and no disk has supplied its real entry.

**Cost.** If that node is lost at once, and no other disk knows it, the recovery waits until it starts on an empty directory.

**Limit.** Once an intact disk has stored its list, `--allow-missing-nodes` gives up the nodes that are silent, as before. Its 5 s count from the start of each waiting node.
So empty disks can still finish alone if the intact nodes pause then, or on a restored store. A second tester saw no wrong reply in five such trials, and the intact nodes put their runs back.

**Test.** `test_empty_disks_wait_for_the_node_that_has_begun_the_recovery` in `tests/replication/witness/test_forced_recovery.py`.
