# A stray segment of 0.5.0 outranked later changes

**Found by** a developer (a model), by reading.

**How it showed.** In a restore from a bucket that only 0.5.0 had written, a run got an older value than 0.5.0 gave it.

**Cause.** 0.5.0 could write a segment of the next pass, fail to commit, and continue the previous pass. Segments are now ordered by their
pass first.

**Fix.** Passes now begin at 100000, and segments with a lower number keep the order of 0.5.0. The names and the values cannot tell a stray
segment from one that follows a return to older disks, so no single order is right for both.

**Cost.** If 0.5.0 had returned to older disks, and had not ended a pass in the same generation since, a direct restore can take the lost
state's values, as it did in 0.5.0.

**Test.** `test_stray_segment_of_0_5_0_outranks_no_later_change` in `tests/backup/test_bucket_restorer.py`.
