# Means: additive worker effects hid the tail of shared costs

**Found** as a recorded limit of [an earlier fix](jitter-hides-the-tail-of-costs.md). 0.5.0 has the bug too.

**Symptom.** 32 workers ran the same 50 log-normal costs, and each added a constant. The upper bound missed in 18% of runs, and in 11% with 90% shared tests.

**Cause.** The skewness came from the regression of the workers' variances on their estimates, which effects dilute. Effects also made the workers look unlike clones.
Exactly equal variances counted as known, although workers on the same tests estimate the same one.

**Fix.** Additive effects do not change the variances, so their distribution is read alone. If they hardly differ and few tests are private, the workers are nearly clones.
If they are skewed, some workers have outliers. Both move the allowance toward the largest that the regression permits. Equal variances on the same tests count as estimates if they differ by rounding errors.

| Workers x (shared + private) | Upper misses before (1,500 runs, new seed) | After | Width before | After |
|---|--:|--:|--:|--:|
| 32 x (50 + 0) | 18.5% | 2.7% | 2.89 | 7.13 |
| The same with a jitter, and no offset | 15.2% | 2.7% | 3.26 | 7.25 |
| 32 x (45 + 5) | 10.9% | 2.8% | 3.57 | 4.69 |
| 8 x (45 + 5) | 7.3% | 2.8% | 4.60 | 5.82 |
| 128 x (180 + 20), shape 1.3 | 8.0% | 2.3% | 1.29 | 1.55 |
| *Open:* 100 x (70 + 0), with a noise of 20% of each cost | 14.7% | 5.5% | 3.52 | 4.75 |
| *Sound:* normal, 32 x (45 + 5) and 128 x (180 + 20), with effects | | | 0.551, 0.266 | 0.568, 0.271 |
| *Sound:* normal, 8 x (45 + 5), with effects | | | 0.662 | **0.917** |
| *Sound:* normal, 32 x (50 + 0), with effects and noise | | | 0.587 | 0.595 |
| *Sound:* the same without noise | | | 0.563 | **1.38** |

**Cost.** The sound rows. The last has exactly the records of the first row's design, apart from a shift and a scale, so it must be as wide. Noisy costs of 90% shared tests with multiplicative effects are
1.1 to 1.25 times as wide, and skewed grades 1.1 times. Of the named scenarios, only `skewed_shared` moves, by 2%. `score_range` or per-test scores avoid all of it.

**What failed.** Subtracting a standard error from the outliers' size left 4.9% for eight workers. Without the share of shared tests, sorted shards of normal scores were 11% wider.
Trusting the diluted regression wherever it is significant gained under a point on the open row, and widened light-tailed costs by a fifth.

**A regression,** found by an independent tester (a model). At first, such variances counted as known only if they were round. A stated precision such as 50 / (0.73 × 0.27) then had 2.5 times its width.
Precisions with equal bits now count as known.

**Open.**

- Workers that differ only by a constant, and have integer scores or round their precisions: 18%, as before. Their records are those of a stated precision.
- All tests shared, with a slight noise and additive effects: up to 7.7%. The variances then differ as those of noisy normal scores do. Covering it would double the width of all noisy workers on one suite that have effects.
- Workers that scale the shared tests' deviations by factors from 1 to 10: 7.2% of 5,000 runs (random design 20300). A low shared mean then gives the regression the sign of a lower tail.

**Why four workers, or 32 noisy ones on the same tests, stay wide.** With normal noise on common tests, the records depend on those tests only through their mean and variance, so normal scores and shifted costs
have the same records. Four workers show 20 private tests, which often lack the tail too: their costs miss in 1.4% to 3.9%, so that allowance has nothing to spare.

**Tests.** `tests/pooling/test_score_units.py`, and `tests/known_issues/test_mean_model_limits.py` for what is open.
