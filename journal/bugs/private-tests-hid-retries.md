# One private test in each record hid the retries

**Found by** an independent tester (a model), from one suspicious run. Release 0.3.0 has the bug.

**Symptom.** Of 1,000 tests that pass 92%, only the passes got four more attempts, in records that also had one private test each.
With `branch_depth=0`, none of 20 intervals covered: 0.83 to 0.87, without a warning.

**Cause.** Any private test made a record first. The retried tests were then a shared suite, which may differ from the other tests.

**Fix.** If no retries are found, records with at most an eighth of the most private tests are tested as retries of the others. In those others,
the number of attempts must predict the score, and they must differ from all records on the same tests. The interval then covers their own estimate.

Of 144 designs with 15 trials each, 143 now cover at least 13 times. For 300 tests, coverage in 40 trials rose from 0% to 100%.

**Cost.** One more round if records with private tests share a test, and another if their numbers of private tests are that uneven. The estimate keeps its bias.
Of 12 sound designs with 100 trials, one changed: workers with effects, one of which has nearly all private tests, and harder ones.
It warns, and so has no pass@k, in 31% of the runs, and its mean width rose from 0.306 to 0.328.

**Open.** A bias too small for the second test: graded scores with a correlation of 0.6 between attempts cover 86% of 100 trials, and 80% at the test's seed.

**Failed attempt.** Without the second test they cover 99%. But a sound suite beside 60 harder private tests of one worker then warns in 91% of the runs,
and its width with `branch_depth=0` rises from 0.065 to 0.109.

**Test.** `tests/pooling/scores/test_retries_with_private_tests.py`; `tests/known_issues/test_score_model_limits.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The test shows the bug. The attempt does not prove that it must stay: it reaches the coverage, and the one design that it widens is
one in which a test's number of attempts does predict its score. Its cost in other sound runs and in gates is unmeasured. A fix is possible at that
width.
