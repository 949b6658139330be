# A cluster that only reads its bucket gave a drained node's runs to nodes without their archives

**Found by** an independent tester (a model).

**How it showed.** A copy that was not promoted drained a node. The node kept its archives, but readers asked the runs' home groups, which fetched the objects. After the original had deleted a run, the copy's export of it got 503.

**Cause.** An uploaded stream of a sealed run moves without a copy, because any member can fetch its object. That assumes that the cluster owns the object.

**Fix.** A node that may only read the bucket sends each archive that it no longer serves to the nodes that do. It keeps its own file: two nodes with different views of the layout could otherwise each drop theirs for the other's.

**Cost.** Such a drain copies the node's cache. A receiver takes no archive once it has less than twice its disk reserve free. The peer protocol has one more request.

**Limit.** Archives that were evicted before the directories were copied remain only in the original's objects, as the manual says.

**Test.** `test_cluster_that_only_reads_needs_no_object_after_a_drain` in `tests/archives/tier/test_archive_tier.py`.
