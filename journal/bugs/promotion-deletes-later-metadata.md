# A promotion deleted the bucket's only metadata of later runs

**Found by** an independent tester (a model).

**How it showed.** Older copies of a lost cluster were promoted. Within 20 s, the segments of three runs that had been sealed since were deleted, and a restore exited with 0 without naming them.

**Cause.** A finished pass deleted every earlier segment of its generation, on the assumption that the cluster has all that it once wrote.

**Fix.** `SegmentPruner` reads each earlier segment, and drops a run's value only if the cluster's confirmed value has its result, its uploaded streams, its pin and its labels, or has removed them since. It writes the other values to a new segment of the same rank. That rule needs no exception for earlier generations, so their segments no longer keep a deleted run's labels for good. The first writer repeats the work after an error and at its start. `--segment` restores a seal that the cluster has lost while it still has the run open.

**Cost.** Each pass also downloads the earlier segments, and reads their runs from etcd once more.

**Test.** `test_abandoned_segment_keeps_its_lost_runs_and_hides_no_change` in `tests/archives/tier/test_archive_tier.py`, and `tests/archives/tier/test_segment_pruner.py`.
