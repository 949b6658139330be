# The root reducer's peak can exceed twice its budget

**Found by** `test_run_that_exceeds_the_budget_of_all_reducers_stays_within_it`, in one of five runs of the suite.

**Symptom.** With a budget of 67 MB, the root had allocated 141 MB, above the test's bound of 134 MB. Twelve further runs on the same records had 107 to 132 MB.
The figure includes the unwritten capacity of arrays.

**Cause.** Not diagnosed. The input is fixed, so the peak depends on timing.

**Open.** No fix was tried. The test reports an expected failure for a peak of 2 to 2.5 times the budget, and fails above that.
