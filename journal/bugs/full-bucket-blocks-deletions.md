# Deleting runs did not free a full bucket

**Found by** an independent tester (a model).

**How it showed.** At MinIO's quota, a deleted run's objects stayed.

**Cause.** A node that could not renew its claim changed no object, and waiting uploads occupied both workers.

**Fix.** A deletion needs the claim and a marker from after the node's start, but no renewal. Uploads back off instead of waiting.

**Cost.** Uploads resume up to a minute after the bucket accepts writes. If no marker could be written since the nodes started, they still
delete nothing: that marker is what tells their prefix from a copy's original.

**Test.** `test_deletion_frees_a_bucket_that_refuses_writes` in `tests/archives/tier/test_archive_cache.py`.
