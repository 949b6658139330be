# Nodes that had all restarted on a full bucket deleted no objects

**Found by** a developer (a model), by reading.

**How it showed.** The bucket refused writes, the nodes restarted, and a deleted run's objects stayed.

**Cause.** A deletion needed a marker from after the node's start. That keeps a promoted copy's node, whose store has the later claim, from acting on the original's prefix.

**Fix.** While the bucket refuses that marker, a node deletes if the bucket's own claim names its directory. No other cluster then owns that location. The committed marker and the URLs of most nodes are still checked.

**Cost.** If one node's endpoint leads to a current copy of the prefix that refuses writes and allows deletions, and no cluster was promoted on that copy, the node removes the deleted runs' objects there.
A scrub removes them from the right prefix.

**Test.** `test_nodes_that_restart_on_a_full_bucket_delete_only_under_their_own_claim` in `tests/archives/tier/test_archive_cache.py`.
