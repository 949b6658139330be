# A promoted copy deleted the original's archive while the bucket refused its hold

**Found by** an independent tester (a model).

**How it showed.** The bucket began to refuse writes just after the promotion's claim. The copy deleted a run 10 s later, and the running original's export got 503 for good.

**Cause.** The copy took an absent hold for an absent original, although no cluster could write one.

**Fix.** A promotion that displaces an owner also commits `object_store_takeover`. While that key exists, no archive is deleted. A node removes it once it has written an object
below `holds/` at each probe for 10 s without a failure.

**Rejected.** A wait in each process: a cluster that was ever promoted could then not free a full bucket after a restart.

**Cost.** If the bucket fills within about 12 s of a promotion, the cluster frees no space until the bucket accepts writes again. Each node reads one more key at each probe and deletion.

**No fix is possible** if the bucket refuses only the original. The copy then sees the same bucket as beside [a stopped original](promoted-copy-deletes-objects-of-a-running-original.md).

**Still open.** A promotion whose write of the claim has failed takes effect once the bucket accepts writes, and then waits as above. The request got 503, so its outcome is unknown.
Undoing the stored claim would not settle it, because the failed write can still arrive.

**Test.** `test_wait_for_the_hold_counts_only_while_writes_succeed` in `tests/archives/tier/test_object_holds.py`.
