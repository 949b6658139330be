# An empty disk on an emptied store founded a second cluster

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** A host with etcd and one node lost its disk, and both started again. That node passed `/readyz`, listed no runs,
and answered 404 for a sealed result, while the intact nodes refused the store. In a local cluster, `--recover-metadata` then failed at every
attempt, because the node's directory belonged to another cluster.

**Cause.** An empty disk cannot tell a new store from an emptied one, so it founds a cluster. Before the first layout, all nodes
that had joined counted as the home group, here one. A recovery erased such a cluster from the store, but not from its node's directory.

**Fix.** No home group exists until as many nodes as the replication factor have joined, so lists and requests for runs get 503, and
so does `/readyz`. A cluster with a replication factor of 1 or 2 forms with that many nodes, as before. A directory that has
no run, log or archive becomes empty again if the store has dropped its cluster, and that cluster never formed or a recovery
replaced it. A running node restarts for that by itself.

**Wrong guess.** The recovery could record the erased cluster's ID in the store. But an operator may empty the store once more, and the
founder would then begin a recovery of its own cluster.

**Cost.** The nodes of a new cluster cannot be started one at a time with a wait for `/readyz` in between. As many empty disks as the replication factor
still form a new cluster on an emptied store: they see exactly what they would at a first start.

**Test.** `tests/cluster/test_metadata_loss.py`.
