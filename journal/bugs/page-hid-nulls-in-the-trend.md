# The trend by time hid a run's nulls

**Found by** an independent tester (a model), in Chromium.

**Symptom.** A night with 378 nulls of 400 was a solid point at 1.0.

**Cause.** Only missing workers gave a dashed line.

**Fix.** Missing scores do too.

**Test.** `test_trend_marks_a_run_whose_scores_are_mostly_missing`.
