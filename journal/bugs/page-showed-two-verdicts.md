# The page showed two verdicts on the same tests

**Found by** an independent tester (a model), in Chromium.

**Symptom.** "B is higher" stood above "Inconclusive" for a tag that all tests have.

**Cause.** That slice has a simultaneous interval. The command omits it, and the page did not.

**Fix.** The page omits it too.

**Test.** `test_comparison_has_one_verdict_on_the_same_tests`.
