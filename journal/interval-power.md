# More decisions from the score interval, and its remaining misses

## Problem

[The first interval](score-interval.md) of `forkline-scores/4` missed too often for two forks (5.9%), small samples of costs (up to 23%), clusters whose size predicts their score,
and a second tag beside `cluster_by`. Comparisons near an end of the range, and of few tests, decided far less often than a t test.

Formulas were fitted on floats: the sufficient statistics of 2,100 random designs, with 4,000 or 8,000 runs each. A second set of 2,100 and a grid of 1,140 checked them, and each
then changed constants, so none of the three is a holdout. `experiments/interval_power_variants.py` has the main losers as patches. The figures below are from the simulations on floats, unless they name a comparison's decisions.

## Skewed effects

| Formula | Mean margin over the old one | Worst miss if 10% of failures are independent of the effects |
|---|--:|--:|
| Fitted to keep that case | 0.93 | 3.5% |
| Fitted to allow 5% there | 0.91 | 5.2% |
| The forks' spread rules out large effects | 0.88 | 16% |

**A small spread does not rule out large effects.** A suite with 10% impossible tests has its ceiling at 0.9, and forks near it agree closely. The last row lost for that reason.
A skewness without the factor 1 / σ gained nothing (0.99). Reducing the short side three times as much gained a little more, but relies on the probit scale.

**The random designs were too sparse.** The fitted constants held on the second set. The full search then showed 6.7% misses for 14 large forks at 0.99, and the grid 8.6% at rates of 0.99 and more.

| Limit of the offset | Grid designs above 3.5%, of 855 | Worst | Worst with the 10% ceiling |
|---|--:|--:|--:|
| The old formula | 15 | 5.8% | 11.2% |
| 26 / K margins, less half of the noise | 33 | 8.6% | 5.1% |
| 26 / K, at least the noise | 14 | 5.3% | 4.9% |
| 32 / K, at least the noise. Six forks that agree then decide too little | 5 | 4.8% | 4.0% |
| **The same, but a quarter of the noise unless the bound is monotone** | 7 | 4.8% | 4.0% |
| 40 / K, at least the noise | 2 | 4.3% | 3.5% |

The row above the chosen one has 0.99 of the old margin on average: 0.82 to 0.93 for comparisons of up to 12 forks with effects, but up to 1.25 for single runs without effects at high rates.

## Comparisons

The table has the pass rates of 150 pairs of equal runs on 200 shared tests, at the bound that Welch's test passes in 90%.

| Forks, rate, effects | With `trial`: before | After | Without: before | After |
|---|--:|--:|--:|--:|
| 10, 0.9, 0.6 | 68% | 78% | 19% | 41% |
| 10, 0.9, 0.3 | 54% | 73% | 45% | 63% |
| 10, 0.9, none | 6% | 7% | 6% | 7% |
| 5, 0.9, 0.3 | 51% | 66% | 47% | 65% |

- **Retry shifts.** Both runs retry the same end of a metric, so a bound takes the larger shift and not the sum. Ignoring carried passes between declared forks
  would recover the rest, but a retry in a new fork would then go uncovered.
- **Noise among factors.** Each factor added the excess of its t to the same noise. Five factors without effects had 1.74 times the exact margin, and now 1.53. Misses rose from 2.0% to 2.3%.
  Letting negative excesses cancel gave only 1.50.
- **Few tests.** The margin for an unseen regression caused nearly all lost decisions. Without it a bound misses in 54% of runs, so it only falls with the spread.
  On five simulated designs of 30 tests, the share of a paired t test's decisions rose from 72–98% to 82–98%. A constant 0.75 of that margin gave 86–98%, and 4.6% misses.
  On MathArena's results of 16 models on 15 AIME problems, which chose no constant, a comparison makes 65 decisions, for 46 before and the t test's 78.

## Clusters whose size predicts their score

For 60 clusters at a correlation of 1, a term for the size trend lowers the misses from 12% to about 3.5%. For 12 and 25 clusters, no factor went below 9% and 13%, even at four times the margin:
a sample without large clusters shows no trend, and a monotone bound can lower the small clusters until none is left. [A later term](cluster-size-trend.md) covers them.

## Costs

Ten log-normal costs with a shape of 2 missed in 23% of runs as scores and 13% as means. A higher cap alone left 8%. The standard error at the bound now grows with the square of the relative margin,
which gives about 3.3%. The price is about twice the upper margin for ten exponential costs as means, and over three times as scores.

## The method for means has little to remove

Eight rules were disabled together, and 15 tests failed. Two rules that no failure pointed to are needed too: without the bound for merged attempts, one design had 50% coverage,
and without equal weights from the root, another had 83%. Nothing was removed.

## Checks that changed or are missed

| Check | Change |
|---|---|
| A first failure raises no bound | It allows 1e-15 for rounding |
| Variances of crossed tags add | The expected ratio has Welch's degrees of freedom, and also holds with `cluster_by` |
| Equal models on 20 workers pass at -0.01 | The last widening moved the bound from -0.0086 to -0.0106. It holds with `branch_depth=0` |
| Four forks that were pruned by score exclude the true mean | That premise now uses the floor interval; the lower bound of `interval` fell to 0.498 |
| **Missed:** eight forks at 0.97, width at most 1.3 | 2.2. Under effects of 0.8, a mean 0.035 lower gives forks at least as good as the median run's in over 3.5% of runs. So any monotone lower margin alone takes 1.24 |
| **Missed:** 20 workers at 0.99, width at most 1.4 | 1.6 before the last widening |
