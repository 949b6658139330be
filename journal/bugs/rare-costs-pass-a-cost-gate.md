# Rare expensive attempts let a dearer model pass a cost gate

**Found by** the calibration of comparisons, on resampled costs of real agents.

**Symptom.** A gate at the true difference passed in up to 14% of runs, and at one run's true mean in up to 16%. Twenty log-normal costs, one run noisier and dearer, passed in 5.6%.

**Cause.** The allowance for a long tail was read from the bulk of the costs. That does not predict the rare attempts that loop or reach a timeout.

**Fix.** The margin toward the tail allows for unseen tests that exceed the others by eight standard deviations of their noise. `plan` uses the same term.
tau2-bench's agents now miss in at most 2.1% of comparisons and 3.7% of single runs, the highest of 1,152 designs of 2,000 runs.

**Cost.** A comparison of 100 costs is about twice as wide. [The journal](../cost-differences.md#rare-outliers) has the options, the widths and what remains.

**Tests.** `test_comparison_covers_rare_expensive_attempts`, `test_one_run_covers_rare_expensive_attempts` and `test_comparison_covers_twenty_noisier_and_higher_costs` in
`tests/pooling/scores/test_long_tails.py`; `test_plan_allows_for_rare_expensive_attempts` in `tests/pooling/test_planning.py`.
