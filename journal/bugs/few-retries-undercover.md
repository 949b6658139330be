# Retries of a few tests were too few to detect

**Found** as a recorded limit; a developer measured it.

**Symptom.** Twelve low scores of 40 got up to four further attempts in separate records. With `branch_depth=0`, 81% of intervals covered.

**Cause.** The [test of attempt counts](undetected-retries.md) has the level 0.1%, because a finding covers each test's extreme scores. Retries of k of T tests
give it a z score of the order √k, and bias the estimate by the order of k / √T standard errors.

**Fix.** It applies if under half of the tests have several attempts. The test then has the level 1%. At 10%, the interval covers the estimate of the records
with a private test, if those hold all tests. That reading is far narrower than the extremes. The estimate can keep its bias.

Coverage in 400 trials of normal scores, or of pass/fail scores at 50%. The two middle columns only raised the level of the existing test:

| Tests, retried tests | Before | Level 1% | Level 5% | Now |
|---|--:|--:|--:|--:|
| 40, 12 | 81% | 91% | 97% | 99% |
| 40, 8 | 84% | 85% | 91% | 94% |
| 20, 8 | 80% | 92% | 98% | 99% |
| 20, 5 | 86% | 89% | 92% | 94% |
| 12, 5 | 81% | 85% | 93% | 97% |
| 40, 8, pass/fail | 84% | 98% | 98% | 98% |
| 20, 5, pass/fail | 89% | 94% | 97% | 97% |

Without retries, 40 normal scores covered 93% of as many trials. Twelve tests whose low scores were all retried cover 91%.

**Cost.** If 12 of 40 tests are run again at random, 14% of 200 runs warn `unequal_repeats`, and the mean width rises from 0.579 to 0.604.
Of 500 runs in which ten workers each sample 20 of 200 tests, 1% warn and are up to 2.5 times as wide. A run with a finding has no pass@k, which it
could only have had from lists of repeats. The digest of `forkline-scores/3`, which is unreleased, changed: one metric of its 30 runs is wider.

## Open: each retry's record has a private test

The records then do not show which came first, so only the extremes remain. Coverage in 300 trials:

| Level | 40, 12 | 40, 8 | 20, 8 | 20, 5 | 12, 5 | Sampled runs that warn | Their mean width |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.1%, before | 77% | 86% | 79% | 84% | 86% | 0% | 0.161 |
| 1%, kept | 91% | 89% | 83% | 84% | 86% | 1% | 0.163 |
| 5% | 95% | 96% | 94% | 86% | 88% | 6.8% | 0.175 |

**Failed attempt.** The level 5% does not reach the coverage either. It was not kept although it leaves the median width as it is, because one sound run
in 15 would warn and be up to 2.6 times as wide. No higher level was measured.

## A copy of the first record

No record then has a private test, and every test has several attempts. For 40 tests and 12 retried ones, the copy took the median width from 0.87 to 0.60,
and coverage to 90%. Before the fix, the run had that narrow interval without the copy too.

**Failed attempts.** Each drops the condition on the share of repeated tests. The sound run has 20 workers that each sample 20 of 100 tests; 100 trials.

| Rule | With the copy: median width, coverage | Mean width of the sound run | Its runs without pass@k |
|---|---|--:|--:|
| Unchanged | 0.60, 90% | 0.141 | 0% |
| The level 1% for every run | 0.68, 97% | 0.147 | 1% |
| The level 5% for every run | 0.84, 98% | 0.185 | 7% |
| Always cover the records with a private test | Does not apply | 0.293 | 100% |

At 1% the copy still narrows the interval, and 5% adds over a quarter to the mean width. The level 1% for every run does gain coverage within that quarter.
It was not kept, because it also applies to [private failures beside replicas](private-failures-beside-replicas.md), where a false finding makes a gate's
interval over ten times as wide. That cost was not measured.

**Fix.** The search for retries also runs without the *certain copies*: records of eight or more tests without a new score, where the other records predict
over five. The interval covers what it finds, and the estimate does not depend on it. From 100 trials with `branch_depth=0`; without a copy, the median width is 0.89:

| Copy | Median width before | Now | Runs that narrow by over 5% before | Now | Coverage before | Now |
|---|--:|--:|--:|--:|--:|--:|
| The first record | 0.60 | 0.91 | 69 | 0 | 89% | 98% |
| Half of it | 0.63 | 1.62 | 56 | 0 | 85% | 100% |
| Both halves | 0.70 | 0.91 | 69 | 0 | 94% | 98% |
| Every record | 0.57 | 0.83 | 80 | 27 | 74% | 96% |
| The first record, in tenths | 0.70 | 0.70 | 69 | 69 | 94% | 94% |

Seven sound designs whose seeds tie by chance kept their mean width, and none warned. A first version lacked the prediction of new scores: three seeds of scores
0 or 5, with 97% at 5, in shards of ten, then warned in 99% of runs and were twice as wide. A run of up to 1,000 records of unequal sizes with shared tests takes one more pass over its scores.

**Regression.** An independent tester (a model) found that the seeds of a deterministic task are certain copies beside a sampled one, and that omitting them looks like
retries. Five seeds of three tasks of each kind went from a width of 0.068 to 0.99. The search now skips seeds of disjoint shards, and runs only if the omission leaves under half of the tests with several
attempts, and at most doubles the variance of their attempt counts. That run has 0.068 again, and the first four rows above keep their narrowed runs and coverage.
Of 1,200 random sound designs with deterministic tasks, 31 were over a quarter wider than before the search and the rule for [reruns](reruns-of-worst-shards.md), and none is now. With one preempted worker, 24 were and 4 still are, all among the 400 with unequal seeds by design, and by 3 to 34 times (`tests/known_issues/test_wide_sound_runs.py`).
Of 150 such designs with deterministic tasks at 0.75 and sampled ones at 0.5, 13 warn, against 5 without the search. The search stays, since a narrow interval is worse than a wide one with a warning.

**Open.** Shorter copies still hide retries, as the last two rows show. Omitting them would leave equal one-test attempts with one record and flaky ones
with several, which looks like retries. Runs of over 1,000 records are not searched, to save ranking them.

**Test.** `tests/pooling/scores/test_few_retries.py`, and `tests/known_issues/test_score_model_limits.py` for what is open.

## Review

This review preceded the fix for copies.
An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the rejected rules. The
tests show 86%, and widths of 0.75 and 0.41. Neither open case has a proof. The level 5% for private tests and the level 1% for every run each gain
coverage, and were rejected by judgment. Counting identical records once before the test might fix whole copies, and was not tried.

The reviewer also compared the fix with the code before it, in 18 sound designs of 400 trials. No estimate moved, and no miss rate rose. Mean widths
rose by at most 3%, and the power of comparisons fell by at most 2 points. A single run was 19 times as wide. False `unequal_repeats` warnings reached
3% without worker effects, and 24% with them; the warning stops no gate. Of 1,440 gates with missing scores, tests or workers, 18 had a lower bound
that fell by over 0.01, by at most 0.39, and none rose by over 0.001.
