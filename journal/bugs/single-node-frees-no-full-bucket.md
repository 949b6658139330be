# A single node that restarted on a full bucket deleted no objects

**Found by** a developer (a model), by reading.

**How it showed.** The bucket refused writes, the node restarted, and a deleted run's objects stayed.

**Cause.** A deletion needs a marker from after the node's start. That marker shows that most nodes share the location, which says nothing without peers.

**Fix.** A node without peers deletes without it. The claim and the committed marker are still checked.

**Open.** Several nodes that all restart on a full bucket. Comparing their URLs and endpoints instead would miss an endpoint that leads to another server on one node, and that node could delete another cluster's objects.

**Test.** `test_deletion_frees_a_bucket_that_refuses_writes` in `tests/archives/tier/test_archive_cache.py`.
