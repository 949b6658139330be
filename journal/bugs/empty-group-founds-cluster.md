# A group of empty disks served as a new cluster beside the old one's nodes

**Found by** the developer (a model) of [the fix for one empty disk](empty-disk-founds-second-cluster.md).

**How it showed.** etcd and as many disks as the replication factor were lost. Those nodes formed a new cluster, passed the status, and answered 404
for runs that the other nodes held.

**Cause.** They see what they would at a first start, and the other nodes refused the store without writing to it.

**Fix.** A node with runs that finds another cluster's store without runs, or an empty one, writes its cluster ID to `forkline/former_cluster`. Nodes of
another cluster that have stored no run then stop voting, and their status names the remedies.

**Cost.** A node that is started with the URLs of another cluster's etcd stops that cluster if it has no run yet, until the key is deleted. While
all nodes with runs are stopped, and for one poll after the first reaches etcd, the new cluster serves. Only an explicit step to create a cluster could close that, and
every documented first start would then fail.

**Why that rest cannot be fixed.** Compare the first start of R nodes on an empty etcd with their start on empty disks and an emptied etcd, while all other
nodes are stopped. The commands, disks and store are equal, and no other process sends anything. The first must serve without waiting for further nodes, since none
may exist, so the second serves too, and it has no bit that names the other nodes' runs. Only further input could separate them:

| Input | Why not |
|---|---|
| A step or an option that creates a cluster | Every released first start lacks it. An option that stays in a unit file is present in both cases |
| The machine's memory of an earlier directory at that path | A reboot or a new machine clears it, and it is equally there when a user deletes a cluster to begin again |
| A list of all nodes in each command | Released commands have none |

**Tests.** `test_empty_disks_found_no_cluster_beside_running_nodes_with_runs` in `tests/replication/recovery/test_rolled_back_disks.py`, and
`tests/cluster/test_metadata_loss.py`. `tests/known_issues/test_unwitnessed_metadata.py` shows what is open.

**Review.** An independent reviewer (a model) found the argument sound for the released commands. A required step that creates a cluster would fix the bug, and break every existing first start; it was not tried.
