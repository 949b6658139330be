# A record got 200 after the seal, if a snapshot of etcd answered one listing

**Found by** the earlier fix's own argument ([a restore during a start](restore-during-a-start-loses-a-fence.md)), and shown on real processes by an independent tester (a model).

**How it showed.** A snapshot answered a starting replica's listing of the active runs, the current etcd answered its next comparison, and its first poll failed. With a replica that had not heard of the
seal, it acknowledged a record that no export has.

**Cause.** The replica compared the store with its disk before and after the listing, and never checked the listing itself. The etcd client rejects a lower revision only until a concurrent request has
met it, because the replicas must be able to read a restored store.

**Fix.** A listing of runs or notifications whose revision precedes the replica's last commit of its cursor restarts the node. The replica commits that cursor just before it lists.

**Cost.** None.

**Test.** `test_replica_that_lists_its_streams_from_a_snapshot_acknowledges_nothing_after_the_seal[True]` in `tests/replication/witness/test_store_loss.py`.
