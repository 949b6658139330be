# A start waited for good, without a message

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** With a flipped bit in the cluster ID of `identity.json`, a node ran, but answered neither peers nor `/healthz`. Empty nodes with
`--recover-metadata` on an empty etcd logged only "node starting".

**Cause.** The replica compared the store with the cluster ID in its witness table, while the other processes waited for the ID of the identity file. An
empty node with the option rightly waits for one with data, but did not say so.

**Fix.** A node whose two cluster IDs differ exits, and names the file and both IDs. An empty node with the option logs what it waits for.

**Cost.** None.

**Tests.** `test_node_with_a_damaged_cluster_id_exits_and_names_the_file` in `tests/cluster/test_damaged_disks.py`, and the case
`recovering` in `tests/cluster/test_metadata_loss.py`.
