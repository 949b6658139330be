# Retention undid an unpin that preceded the promotion

**Found by** an independent tester (a model).

**How it showed.** After a return to older disks, an operator unpinned a run. Retention, or the promotion, pinned it again.

**Cause.** The unpin's version was below that of a pin which only the bucket had.

**Fix.** If the node is or was outside the bucket's owner, an unpin first takes the run's lost pin, and so exceeds its version.

**Rejected.** Comparing the logs of the two histories shows a fork, but not which side is later, and a wrong guess would delete a pinned run.

**Cost.** One request to the node's replica for each unpin in a cluster with a bucket, and up to 2 s if the bucket hangs. The unpin then proceeds, and a lost pin can return once.

**Test.** `test_unpin_before_the_promotion_outranks_a_pin_of_the_lost_history` in `tests/archives/tier/test_saved_pins.py`.
