# A restore of etcd during a replica's start lost a fence

**How it showed.** A seed of the simulator acknowledged a record with 200 after its run was sealed without it.

**Cause.** A starting replica compared the store with its disk, and then listed the active runs to learn their fences. The store was restored between the two steps, from before the run's creation. Only listed
runs were compared again, so the replica served and took the stream for a new one. It formed a majority with a replica that had not heard of the seal.

**Fix.** The start compares the store again after the listing. A store that has the replica's new epoch also has every earlier fence. A snapshot that is in place for that listing alone, and is
replaced again before the comparison, would still go unnoticed.

**Test.** `test_replica_that_lists_its_streams_from_a_snapshot_acknowledges_nothing_after_the_seal` in `tests/replication/witness/test_store_loss.py`.
