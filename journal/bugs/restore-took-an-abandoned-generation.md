# A restore from a bucket of 0.5.0 took an abandoned generation

**Found by** an independent tester (a model).

**How it showed.** Under 0.5.0, a cluster recovered its metadata, returned to older disks, was promoted and pinned a run. A restore with this release exited with 0, and lacked the pin and the labels.

**Cause.** The segments of 0.5.0 were ordered by generation first, because [its passes can be out of order](abandoned-segments-hide-changes.md). The abandoned generation had the higher number.

**Fix.** Passes of 0.5.0 are out of order only within a generation: each new one exceeds all in the bucket. So its generations are ordered by their highest passes.

**Limit.** If 0.5.0 began no pass after the return, the names do not show which generation wrote last.

**Cost.** None.

**Test.** `test_segments_of_0_5_0_are_listed_newest_first` in `tests/archives/tier/test_metadata_backup.py`.
