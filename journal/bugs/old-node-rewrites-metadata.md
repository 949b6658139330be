# A node of 0.1.0 on an empty disk stopped an upgraded cluster

**Found by** the [upgrade audit](../release-audit.md) of 0.3.0 (a model).

**How it showed.** In a cluster of 0.3.0, such a node answered 204 to the deletion of a sealed run and 201 to a creation. It dropped
the fields that it does not know, so the other nodes found the store behind their disks and refused it.

**Cause.** 0.1.0 refuses an upgraded data directory, but all releases wrote metadata values of format version 1.

**Fix.** Values now have version 2, which 0.1.0 refuses. A node rewrites its own entry when it starts, and each home group rewrites
its runs in the background. With the real 0.1.0, under an existing name and under a new one, a deletion, a creation and a seal then got
500, and the cluster kept serving. Under a new name the node still registers, and counts as down; the status names its release.

The recovery of a store that 0.3.0 had left in that state was tried too. `--recover-metadata` brought back the sealed result, and kept the
run that 0.1.0 had created.

**Cost.** One commit for each stored run after the upgrade, of which a node begins at most 512 a second. Until its turn, a run can still
be rewritten, which the nodes refuse as before.

**Test.** `test_start_rewrites_all_intact_values_in_a_format_that_0_1_0_refuses` in `tests/replication/witness/test_metadata_damage.py`.
`tests/migrations/test_upgraded_nodes.py` imitates that node's reads and writes, and fails on 0.3.0.
