# A copy whose promotion had failed deleted the original's archive

**Found by** an independent tester (a model).

**How it showed.** The bucket began to refuse writes during `cluster promote`, which exited with 6. The copy then deleted a run, and the running original's export got 503.

**Cause.** A claim is committed to the metadata store before it is written to the bucket. The copy counted as the owner by the first, but the wait for the original's hold began only with the second.

**Fix.** The wait also lasts while the store has a takeover that the bucket lacks, unless the bucket's claim names the node.

**Cost.** Such a cluster deletes no archive until the bucket accepts its claim.

**Test.** `test_copy_deletes_nothing_until_the_bucket_has_its_claim` in `tests/archives/tier/test_object_holds.py`.
