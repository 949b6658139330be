# The trend's summary denied a possible regression

**Found by** an independent tester (a model), in Chromium.

**Symptom.** "No regression was found" stood above a possible one.

**Cause.** The summary read only `regressions`.

**Fix.** It names each possible one, and the table marks its step.

**Test.** `test_trend_summary_names_a_possible_regression`.
