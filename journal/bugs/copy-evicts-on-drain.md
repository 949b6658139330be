# A cluster that only reads its bucket evicted archives on a drain

**Found by** an independent tester (a model).

**How it showed.** A copy that was not promoted drained a node, and was left with none of three archives. A deletion in the original then took its records.

**Cause.** Only the cache's own loop waited until the node may write.

**Fix.** `evict_archive` itself refuses, unless the file is damaged.

**Cost.** In such a cluster, a drained node keeps its files until the promotion.

**Test.** `test_drain_of_a_cluster_that_only_reads_evicts_nothing` in `tests/archives/tier/test_archive_tier.py`.
