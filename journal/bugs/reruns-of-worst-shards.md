# Running the worst shards again biases the estimate

**Found by** an independent tester (a model). Open.

**Symptom.** Of 20 shards of 20 pass/fail tests, the five worst ran again. The estimate was too high by 0.011 to 0.025, about half a standard error.
The lower bound exceeded the pass rate in up to 4.0% of 600 or 1,000 runs, and every design covered at least 95%. With 60 shards, or ten reruns, it
did so in under 1%.

**Cause.** A rerun regresses to the mean, and counts like the first run. The two records have the same tests and no order.

**Fix.** None was attempted. Taking the lower record would bias reruns of random shards downward, and a run this small often does not show which kind
it has. Lists of repeats give the order.

**Test.** `test_reruns_of_the_worst_shards_do_not_bias_the_estimate` in `tests/known_issues/test_score_model_limits.py`.
