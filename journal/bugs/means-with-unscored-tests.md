# Means that name more tests than they average passed as complete

**Found by** an independent tester (a model).

**How it showed.** 200 test IDs with a `sample_count` of 135: a rate of 0.60 passed 0.8.

**Cause.** Only scored records had missing scores.

**Fix.** The IDs beyond `sample_count` count as missing, with an unknown weight. A run whose records all have one sample is exempt: there a sample is an episode with several tests.

**Cost.** Such a run needs `--allow-incomplete`.

**Test.** `test_mean_that_names_more_tests_than_samples_lacks_scores` in `tests/cli/commands/test_gate_bounds.py`.
