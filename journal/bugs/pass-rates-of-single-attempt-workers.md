# With one attempt for each worker, only flaky runs have pass@k

**Found by** an independent tester (a model). Open.

**Symptom.** Each of 50 tests had four workers with one attempt each. At a pass rate of 0.78, 83 of 400 runs had pass@k. Their pass^2 was too low by
0.058 on average, and 92% of its intervals covered. At 0.86, 1 of 200 runs had it.

**Cause.** Equal records of one test may be copies, and half of the tests must have k attempts in every reading. So the figures appear exactly if
half of the tests have both outcomes, which selects runs by their scores.

**Fix.** None was attempted. Withholding the figures from all such runs would remove the selection. Lists of repeats avoid it.

**Test.** `test_reported_pass_rate_of_single_attempt_workers_is_unbiased` in `tests/known_issues/test_score_model_limits.py`.
