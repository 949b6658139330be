# Segments of an abandoned history hid a promoted copy's changes

**Found by** an independent tester (a model).

**How it showed.** After a return to copies from before a recovery of the metadata, or if the bucket refused deletions after a promotion, a restore exited with 0 without a pin, labels, late records and a deletion.

**Cause.** Segments were ordered by generation and revision, which both go back with the disks. Only their deletion, which was tried once, corrected that. A return to disks from less than one renewal of the claim ago began no new pass at all.

**Fix.** The pass number, which exceeds every listed one, now ranks first. That also corrects the buckets of 0.5.0. The position records the newest segment's name, and a process that takes it over begins a pass if the bucket ends elsewhere.

**What failed.** The first version failed 7 of 300 simulator seeds. A writer wrote a segment of a new pass, failed to commit, and continued the old pass, which that segment then outranked. The number is now committed first. A bucket of 0.5.0 can have such a segment, if a commit failed just as a scrub began. Its name is like that of a promoted copy's pass, so its runs get their values of that moment until the next pass. The upgrade writes one.

**Cost.** One listing for each change of the writer. A pass follows the upgrade, and a crash between a segment and its commit.

**Test.** `test_later_pass_outranks_a_higher_revision` in `tests/backup/test_bucket_restorer.py`; `test_abandoned_segment_keeps_its_lost_runs_and_hides_no_change` and `test_first_writer_replaces_segments_that_the_bucket_lacks` in `tests/archives/tier/test_archive_tier.py`.
