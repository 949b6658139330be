# A node with an unreadable identity file could found a new cluster

**Found by** an independent tester (a model), in the code of the fix for bad sectors. It was reproduced only in a unit test.

**Cause.** An unreadable `identity.json` reads as zeros, like a missing one. So beside an empty etcd, the node stored a new cluster ID
and did not wait for the recovery of its own cluster.

**Fix.** Only a node without an unreadable page in that file may found a cluster. **Cost:** one more read of the file at a start.

**Test.** `test_unreadable_identity_file_founds_no_cluster`.
