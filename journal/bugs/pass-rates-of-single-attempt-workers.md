# With one attempt for each worker, only flaky runs had pass@k

**Found by** an independent tester (a model).

**Symptom.** Each of 50 tests had four workers with one attempt each. At a pass rate of 0.78, 83 of 400 runs had pass@k. Their pass^2 was too low by
0.058 on average, and 92% of its intervals covered. At 0.86, 1 of 200 runs had it.

**Cause.** Equal records of one test may be copies, and half of the tests must have k attempts in every reading. So the figures appear exactly if
half of the tests have both outcomes, which selects runs by their scores.

**Fix.** A record that a reading omits still counts toward k if the reading has another on the same tests, and it has under the variance of 8 fair coins.
Each reading must keep one test with k attempts, so copies of single attempts still give no rates, except under `branch_depth=0`. If half of a reading's tests lack k attempts, the reading is
not fitted, because only its flaky tests remain. The interval instead reaches the rates of independent attempts, which bound it by Jensen's inequality.

From 200 trials, for pass^2:

| Tests, attempts, tests in a record, pass rate | Runs with rates before | Now | Bias before | Now | Coverage before | Now | Width before | Now |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 50, 4, 1, 0.75 | 158 | 200 | −0.020 | −0.004 | 99% | 99% | 0.49 | 0.45 |
| 50, 4, 1, 0.86 | 16 | 200 | −0.083 | −0.003 | 81% | 98% | 0.49 | 0.27 |
| 10, 2, 1, 0.75 | 23 | 194 | −0.200 | 0.001 | 100% | 100% | 0.93 | 0.81 |
| 60, 2, 5, 0.92 | 126 | 200 | −0.021 | 0.000 | 100% | 100% | 0.54 | 0.45 |

The first row's scores as lists of repeats have the same −0.004, which is sampling error, and a width of 0.23.

**Cost.** Two attempts in one-test records and a copy of each look like four attempts. They had no rates, and now have a pass^2 that is too high by 0.05, as
it is for copies of long records. Its interval covered in all 200 trials.

**Rejected.** Withholding the rates from all runs of short records would take them from every harness with one sandbox for each attempt.

## Open: longer records that tie by chance

Two seeds of an almost deterministic agent also tie on shards of 20 tests at a pass rate of 0.5. With five such shards, 110 of 200 runs have rates, before
and after the fix. Their pass^2 was too low by 0.010, about two standard errors of the simulation, and all of its intervals covered.

## Open: copies that count as attempts

An independent tester (a model) added a copy of every record. With two attempts in five-test records, the interval of pass^4 covered in 0 of 80 runs. Under `branch_depth=0`, single
attempts have a pass^2, which covered in 0 of 30. Both figures are the same before and after the fix. No fix was attempted.

**Test.** `tests/pooling/scores/test_single_attempt_workers.py`, and `tests/known_issues/test_score_model_limits.py` for what is open.
