# pass@k and the page hid errored attempts

**Found by** an independent tester (a model).

**How it showed.** With 15% of the failures `null`, a pass^8 of 0.15 was reported as 0.25 to 0.30. The page said "No significant difference" for a
metric that lacked 40% of its scores.

**Cause.** pass@k omits tests with under k scores, which are those that failed. The page ignored `incomplete_metrics`.

**Fix.** The intervals of the pass rates cover those of the runs with missing scores filled in at each end. The page warns, says "Inconclusive", and
shows the tests of each pass rate.

**Cost.** The two filled runs compute pass rates too. The estimate still is that of the tests with k scores.

**Test.** `test_pass_rates_cover_errored_attempts` and `test_metric_with_missing_scores_is_inconclusive`.
