# A bucket that went back under running nodes passed the status

**Found by** an independent tester (a model).

**How it showed.** MinIO returned to an earlier copy of its data. A run had no object, the status passed, and a restore from the bucket
could not export that run.

**Cause.** The writer compared the segments with its position only once, and its next segment hid the gap.

**Fix.** It lists the segments before each write, and every 30 s while idle. If its newest one is absent, all nodes scrub and a pass begins.

**Cost.** One listing every 5 to 30 s. An object that is lost together with no segment is still found only by a scrub or an eviction.

**Test.** `test_objects_that_a_copy_from_the_last_start_lacks_are_uploaded_again` in `tests/archives/tier/test_archive_tier.py`.
