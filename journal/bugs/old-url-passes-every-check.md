# A node with the URL of a copied prefix passed every check

**Found by** an independent tester (a model).

**How it showed.** After a move, one node with the old URL wrote all segments to the old bucket, while the status passed. In a promoted copy, such a node took the original's claim, and deleted the only archives of nine runs.

**Cause.** A copy of the prefix has the marker and the claim, and nothing tied either to one location.

**Fix.** A process writes and deletes only once most nodes that answer have its URL, and its bucket has a marker that was committed after its start. Most nodes must have read that marker, which covers equal URLs with different endpoints. So every start outdates all other copies of the prefix. A promotion commits a new marker first, and is refused unless every node that answers can read it. It leaves the nodes that are down out of the claim, because etcd has their directories in the original. Each deletion reads the marker and the claim again, since the last probe can precede a pause.

**Rejected.** Refusing a location whose claim has missed a renewal: a delayed write can put the claim back, and the cluster would then refuse its own bucket. A marker is written once. Markers alone: the first node to start would choose the location, even the one with the old URL.

**Cost.** An empty object for each start, which stays. A started node uploads only once a majority has answered, and the bucket has accepted a write. Two more reads for each deletion.

**Test.** The tests with `url`, `prefix`, `promotion` and `takeover` in their names in `tests/archives/tier/test_archive_tier.py`.
