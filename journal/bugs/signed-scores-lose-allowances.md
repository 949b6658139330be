# Rewards of ±1, negated costs and percentages missed where fractions held

**Found by** an independent tester (a model), for means. Per-test scores and comparisons turned out to miss as well.

**Symptom.** With eight forks at a pass rate of 0.95, a gate at the true value passed 15 of 140 runs with rewards of ±1, and 1 of 140 with 0 and 1.

**Cause.** The allowances for skewed effects and for a long tail need an end of the scores, and both methods took 0 for it. A third cause was a
precision such as n / max(variance, 10⁻⁶). It was recognized only for fractions, so the perfect workers of percentages gave the shared tests no variance.

**Fix.** Each method has an interval that follows any change of sign, offset and unit. The old rules about 0 remain, and only widen it. The one for costs is limited by their skewness, which [jitter hid](jitter-hides-the-tail-of-costs.md).

- Per-test scores (`score_shape.py`): the far end comes from the variance and the near extreme, and a tail's origin from the extremes.
- Means (`score_ends.py`): the ends come from the line through the units' mean squares, and the tail from a bound on their skewness.
  Two round values and guarded precisions are recognized in any unit.

The percentage of runs in which the worse bound misses. "Before" has 500 runs, and "after" 500 or 1,000, while the constants were fitted:

| Design | Encoding | Scores, before | After | Means, before | After |
|---|---|--:|--:|--:|--:|
| Pass rate 0.95, 8 forks with effects | ±1 | 19.6 | 1.8 | 14.8 | 2.0 |
| Pass rate 0.04, 4 forks with effects | ±1 | 23.6 | 0.2 | 16.4 | 0.2 |
| Pass rate 0.95, compared | ±1 | 15.8 | 2.6 | 10.0 | 1.4 |
| Grades of 0.9, 8 forks with effects | Negated | 11.4 | 0.7 | 8.8 | 1.0 |
| 100 log-normal costs, shape 1.5 | Negated | 6.2 | 2.2 | 13.8 | 2.2 |
| The same | With an offset | 6.2 | 2.2 | 13.8 | 3.7 |

Thirty designs were drawn afterwards, with 1,000 runs in each of two encodings (`python -m calibration.score_units --random 30 --seed 5 --encodings="-x-10 2x-1"`).
The worse bound missed in 0.8% at the median and 1.9% at most for scores, and in 0.5% and 3.9% for means. The 3.9%, with a standard error of 0.6, is of
[costs with multiplicative effects](costs-with-multiplicative-effects.md). A later check found 7.1% for 30 means of one cost each, and added the term for under
200 samples. On another seed, 30 to 250 such means then missed in 1.6% to 3.1%.

**What failed.**

- The lowest score as the origin made ten normal scores 3.5 times as wide. The origin now moves away unless the sample is skewed.
- The tail's allowance made high grades 1.6 times as wide, although their range covers them. It now fades if many tests lie at the far end.
- Mirroring the unseen 0 widened every score far below 0, and covered nothing more.
- Any tie at an extreme as the sign of a guard took clones for perfect workers.
- Preferring the pair of values nearest to 0 read percentages with the mean 5 as −90 and 10.
- Allowing for a tail in every single mean hid a fall of five standard errors in a trend with a stated variance of 1.

**What it costs.** Width, for scores without `score_range` that are not pass/fail. Over 33 fixed designs, the median ratio is 1.01 or less in each method. These are
median widths of 60 runs:

| Design | Scores, before | After | Means, before | After |
|---|--:|--:|--:|--:|
| 30 normal scores around 0, one record | 0.761 | 0.776 | 0.772 | **2.20** |
| 300 of them | 0.226 | 0.227 | 0.229 | **0.356** |
| 4 forks of 25 | 0.567 | 0.567 | 0.583 | 0.731 |
| The same around 0.5 | 0.544 | 0.544 | 0.993 | 0.766 |
| 8 forks of 100 around 0.5 | 0.166 | 0.166 | 0.197 | 0.174 |
| 20 costs, shape 0.5, one record | 0.612 | 0.649 | 0.645 | **1.52** |
| 100 costs, shape 1, one record | 0.629 | 0.647 | 0.637 | **0.960** |
| 10 forks of 30 costs, shape 1.5 | 0.797 | 0.905 | 0.777 | 1.11 |

Per-test costs of nine forks, with a shape of 1.2, are 1.44 times as wide, because they now allow for skewed effects.

**One mean must be wide.** Its record is the same for normal scores and for costs with a suitable sign and offset. A margin that ignores the offset is a multiple of
the standard error, and for log-normal scores that multiple of Student's margin misses in 3.2% of 12,000 runs:

| Scores | Shape 1 | 1.5 | 2 |
|--:|--:|--:|--:|
| 30 | 1.7 | 2.8 | 5.0 |
| 100 | 1.4 | 2.0 | 3.1 |
| 1,000 | 1.1 | 1.3 | 1.9 |

The default takes the middle column. Per-test scores avoid it, and a range gives under 1.25 times Student's width from 100 scores on. Signed scores of three or more
workers are no longer taken for costs.

**Open.** One mean of 100 costs with a shape of 2 and an offset misses in 8.1% of runs. Equal scores show no unit or offset.

**Changed tests.** Four cases required Student's width of one signed mean. They now require it of ten means, and of one with a range, which is an expected failure for 30 scores. Two expected failures got a range as their
control, and a limit of 3.4 for 2.9. Standardized scores around 0.5 have the moments of −0.5 and 1.5, so those tests use 0.51. The test of shifts compares bounds only for scores far below 0.
Equal clusters get Student's interval to within 10⁻³ instead of 10⁻⁶, and must contain it.

**Tests.** `tests/pooling/test_score_units.py`, and `tests/known_issues/test_mean_model_limits.py` for what is open.
