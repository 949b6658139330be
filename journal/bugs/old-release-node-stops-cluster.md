# A node of 0.1.0 on an empty disk stopped an upgraded cluster

Found by the upgrade audit of 0.3.0 (a model).

**Symptom.** The node wrote a sealed run's value back without the fields that it does not know. The other nodes then found the store
behind their disks, and refused it.

**Cause.** Every release stored its values with format version 1, so nothing in etcd made 0.1.0 refuse the cluster.

**Fix.** Values have had format version 2 since they [gained a checksum](damaged-metadata-changes-sealed-result.md). 0.1.0 reads the
nodes' entries before it maintains any run, and refuses that version.

**What remains.** By its source, a 0.1.0 node with a new name registers before that read, so it is listed as unreachable until it is
removed. No real 0.1.0 process was run against the fix.

**Test.** `tests/simulator/test_old_release_node.py` imitates that node's reads and writes, and fails on 0.3.0.
