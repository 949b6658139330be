# Means: attempts at the limits of the model

**Found** as recorded limits; an independent tester (a model) measured the long tail. Coverage in 600 trials for log-normal
scores, and else in 300:

| Design | Before | After |
|---|--:|--:|
| 30 log-normal scores, σ = 1.5 | 77.7% | 95.7% |
| 10 and 100 of them | 72.0%, 85.7% | 94.7%, 94.7% |
| 30 in six records | 82.2% | 91.3% |
| 30 with σ = 1 and σ = 2 | 87.2%, 66.2% | 93.2%, 92.2% |
| 16 forks, each broken with probability 0.1 | 77.3% | 99.3% |
| The same, where working forks fail 2% of their tests | 77.3% | 77.3% |
| A difference at the correlation −0.8, in 20 shards | 87.3% | 96.7% |
| The same in one record for each run | 84.3% | 95.3% |

**Long tails.** A sample that misses the tail understates its mean and spread. The upper margin now has the per-test method's
extension, which makes the first row 2.5 times as wide. A mean does not show that its scores are non-negative, so one record of
signed scores with a positive mean pays too.

**Broken forks.** A run without a failure looked certain. The pseudo-score now stands for a branch, as for per-test scores.
100 workers that fail 20 tests each have the upper bound 0.036 until `branch_depth=0`.

**Negative correlation.** The bound on it was cut at 0. It now goes below 0 if the residuals show that, and is −1 if it cannot be
estimated. That widens a comparison of single records on the same tests by 41%, and covers 95.0% at the correlation −1.

**Not reproduced.** A branch with half of the workers and eight times the others' standard deviation covered 97.0%. One to five
forged records beside 100, with 3 to 10⁹ times the precision, left 91.3% to 94.7% in seven designs.

## Lowering a perfect score: fixed for one score

Ten perfect workers had the lower bound 0.69, and one score of 0.99 raised it to 0.98, because unbounded scores had no allowance
for a broken fork. They now get it where workers are at a ceiling, which also takes broken forks on scales of 0.9 and 100 from 83.7%
to 100%. The first failure no longer reduces the allowance. With 0, 1, 2 and 3 failures the bound is 0.692, 0.690, 0.890 and 0.927.
`three_workers_at_90` went from 2.33 to 2.77 times the oracle's width, and has 1.14 under `branch_depth=0`.

A bound that never rises is at most that of the perfect run. That is the second attempt below, so no monotone rule is narrower.

## Broken forks beside scattered failures: three attempts failed

An attempt has failed if it makes a sound run over a quarter wider than in 0.3.0. Each fork is broken with probability 0.1.

| Rule | Coverage at pass rates of 0.997, 0.98, 0.7 | Width over 0.3.0's: 400 flat workers, 10 uneven forks, 512 workers in 16 forks |
|---|---|---|
| Before | 84.7%, 83.7%, 83.7% | 1.00, 1.00, 1.00 |
| Kept: the first failure does not count | 92.3%, 83.7%, 83.7% | 1.00, 1.00, 1.00 |
| An unseen branch may always fail whole | 100%, 100%, 100% | 1.33, 3.63, 1.71 |
| No lower bound above the perfect run's | 100%, 100%, 83.7% | 1.00, 1.93, 1.00 |
| The first of these, up to a quarter of the width | 92.3%, 83.7%, 86.0% | 1.25, 1.25, 1.25 |

The sound runs have pass/fail scores. The last rule's gain of 2 points, in one design of nine, is not worth a quarter of every such run.

No rule can do much better. With 10 forks that break with probability 0.2, none is broken in 10.7% of the runs, and those have exactly
a sound run's distribution. For 95% coverage, over half of them must therefore reach down to 0.8 times their pass rate. At a rate of
0.8 that is a margin of 0.16, where the sound run of 10 forks has the width 0.077.

## Precisions that depend weakly on the scores: two attempts failed

The test is 50 workers whose noise grows with their mean. The sound run has 400 workers with one mean and standard deviations
from 0.1 to 1.6. Coverage is from 600 trials.

| Rule | The test | 200 workers | 400 workers, two slopes | Width of the sound run over 0.3.0's |
|---|--:|--:|--:|--:|
| Before: the shrunken difference of the two weighted means | 80.5% | 73.5% | 58.7%, 42.0% | 1.00 |
| Weights by sample count | 96.8% | 96.0% | 95.7%, 95.7% | 2.63 |
| Cover the regression on the variances' ranks, with its own error | 97.3% | 95.0% | 90.7%, 94.8% | 1.71 |
| Kept: move one bound by that regression, from 0.7 standard errors | 89.2% | 86.2% | 71.8%, 79.0% | 0.98 |

Widths are medians of 100 trials. In 600, the kept rule adds 2% to the sound run's median width and 6% to its mean. Always adding
half a margin on the suspected side adds 21%, and covers only 87.7% of the test. A bias of two standard errors of the estimate is
about one standard error of the regression, so the records cannot tell it from none.

## Weak undeclared sharing: no fix is possible

Let 200 workers share a tenth of their variance σ². Given the shared noise, their records are distributed exactly as those of independent
workers that overstate their variance by a ninth, with θ shifted by that noise. The standard errors are σ √(0.1 + 0.9 / 200) and at most σ / √200, so covering the first
makes the second 4.6 times as wide. Trusting every precision does not help: the spread of 200 exact workers is that low or lower in 16% of runs,
and a hundredth of shared variance, which already gives 1.7 times the standard error, moves it by a tenth of its own.
`sensitivity.interval` is the wide reading. This design and the test above are expected failures of the calibration.

**Tests.** `tests/pooling/means/test_coverage.py`, `test_nearly_perfect_scores_allow_for_an_unseen_zero`, and
`tests/known_issues/test_mean_model_limits.py` for what is open.

## Review

An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the rejected rules.

- Weak undeclared sharing: the test shows 35%, and the argument holds, with its factor of 4.6.
- Precisions that depend on the scores: the tests show 87% and 73%. Weights by sample count reach the coverage, at 2.63 times the width. That is a
  failed attempt, and no proof.
- Broken forks: the test shows 83%, and the argument holds.
- Failures that raise the bound: the test has three of them, and shows 0.69 and 0.93. The argument against a narrower monotone rule holds.
