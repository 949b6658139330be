# An outage of the bucket blocked the seal of an open run

**Found by** an independent tester (a model).

**How it showed.** After a rolling replacement of the disks, only the bucket had an open run's roster. The result and the seal got 503 while
it was down.

**Cause.** No node copied an uploaded archive, whether or not its run was sealed.

**Fix.** A replica of an unsealed run fetches such an archive in the background, from a peer or else from the bucket. Readiness and drains
still do not wait for it.

**Cost.** One copy for each such archive and new replica.

**Test.** `test_open_run_with_an_archive_is_sealed_while_the_bucket_is_down` in `tests/archives/tier/test_archive_cache.py`.
