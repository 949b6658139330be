# The root reducer's peak can exceed twice its budget

**Found by** `test_run_that_exceeds_the_budget_of_all_reducers_stays_within_it`, in one of five runs of the suite.

**Symptom.** With a budget of 67 MB, the root had allocated 141 MB, above the test's bound of 134 MB. Twelve further runs on the same records had 107 to 132 MB.
The figure includes the unwritten capacity of arrays.

**Causes.** A build freed no memory in advance, so the previous partition stayed until the next periodic eviction. The root's metric columns also referred to
the whole score log of partition 0, so its eviction freed little.

**Fix.** A build first frees the size of the reduce's other partitions, and the columns keep no keys. With both, six runs had 71 to 86 MB; they were not
measured separately. The test has its original bound again.
