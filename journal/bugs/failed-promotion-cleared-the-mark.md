# A failed promotion cleared the mark of a restored copy

**Found by** a developer (a model), by reading the code.

**How it showed.** `cluster promote` got 409 because a node had another object store, or 503 because the bucket refused writes. The cluster was no longer a restored copy all the same.
Clients with the URLs of both clusters could then write to it, and its backups could remove the original's runs.

**Cause.** `promote_cluster` deleted the mark before it claimed the objects.

**Fix.** It deletes the mark last.

**Cost.** A restored copy with a bucket stays marked until that bucket accepts the claim. Its clients are served meanwhile if they have only the copy's URLs.

**Not fixed.** After a 503, the claim can still take effect. Withdrawing it from etcd would not help, because a write to the bucket that has timed out can arrive later.

**Test.** `test_failed_promotion_keeps_the_mark_of_a_restored_copy` in `tests/archives/tier/test_archive_tier.py`.
