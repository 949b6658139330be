# Retention deleted a run whose pin only the bucket had

**Found by** an independent tester (a model).

**How it showed.** etcd and the disks returned to a copy from before a pin. The promotion and the restore exited with 0, and retention then
deleted the run and its objects.

**Cause.** The pruner kept the segment with the pin, but nothing read it again, and the new pass outranked it.

**Fix.** Retention reads the pins of all segments before it deletes a run, and the pruner does for a value with a pin that the run lacks. An
unpinned run takes the highest saved `pin_version`. Setting `may_lack_pin` was rejected: an unpin would not outrank the segment, so the mark
would return with each pass. Holding retention until a pass had ended was rejected too, because a cluster that is not promoted, or has a
full bucket, ends none.

**Cost.** Retention waits while the bucket cannot be read. A node that expires runs reads each segment once, and lists them for each group
of deletions. After a return to older disks, a pin that was removed since can come back once.

**Test.** `tests/archives/tier/test_saved_pins.py`.
