# Against a baseline of means, a candidate passed by skipping its private tests

**Found by** an independent tester (a model).

**How it showed.** A candidate scored 0.22 by test, and passed against means of 0.55: on files with a roster, in a cluster where only the baseline had the roster,
and where its first executions were late.

**Cause.** A gate also covers the estimate by test of a side that is compared as means. Each route pooled that side again by itself, and each omitted another part of the input.

**Fix.** The comparison returns `per_test_estimates` from the columns that it has compared. The separate poolings are deleted.

**Cost.** A new field in comparisons.

**Test.** `test_scores_against_means_cover_their_whole_estimate_by_test`.
