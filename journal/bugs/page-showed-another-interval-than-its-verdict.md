# A verdict stood beside another interval

**Found by** an independent tester (a model), in Chromium.

**Symptom.** With `distribution_free=true`, "Inconclusive" stood beside an interval that excludes 0.

**Cause.** The page showed the default interval.

**Fix.** It shows the gate's.

**Test.** `test_comparison_shows_the_interval_that_decides`.
