# Differences of long-tailed costs

## Problem

A gate on `at_most=0` passed a candidate with the baseline's mean cost in up to 16% of runs, if the candidate's costs were noisier. The margin grew only if the differences
looked skewed, and the samples that miss are those without the few large costs. A paired t test passed in up to 21%.

## Options

The formulas were evaluated on arrays: 282 designs of 15 to 500 tests, with 4,000 samples each. *Misses* is the highest rate among log-normal designs with unequal noise.
*Decisions* are the share of a paired t test's, at the shift where that has 80% power. They are for equal noise, where the t test is valid, and for resampled tokens of
METR's agents against themselves. The first five rows have medians over designs, and the others means.

| Option | Misses | Decisions: equal noise | METR |
|---|--:|--:|--:|
| Before | 15.9% | 97% | 100% |
| Never narrower than t on the short side | 15.9% | 97% | 100% |
| Each run's own calibrated margin, combined by MOVER with the paired correlation | 3.9% | 52% | 4% |
| Johnson's correction at the skewness of a bivariate log-normal with the sample's second moments | 5.0% | 75% | 53% |
| The same with the moments of square roots | 3.6% | 76% | 53% |
| Before | 15.9% | 91% | 99% |
| The difference of the runs' variances of fourth roots, if the run's costs are skewed by over 0.5 | 3.5% | 83% | 95% |
| **The same, with a threshold of skewness that grows with the tests** | 3.8% | 85% | 98% |

Wrong guess: that MOVER would do. Its margin is at least the difference of one run's upper margin and the other's lower one, however closely the runs are correlated.
Second moments lose the signal with the tail, as the skewness does. The variance of logarithms does not, because the bulk of the sample measures it.

The thresholds protect scores that are no costs. Without the growing one, grades without a `score_range` fell from 91% to 79% of the decisions; they keep 87%.
A candidate with a tenth of its attempts at a cost of 0 fell from 90% to 33%. The threshold on the skewness of the roots restores 66%.

On the product, 24 new designs (`python -m calibration.one_sided costs_paired --seed 4`) miss in at most 3.6% of 1,000 runs.

## Proportional costs

If one run costs 1.2 times the other on every test, the variances of the logarithms are equal, but the differences are log-normal. A gate at the true difference passed in up to 11% of 500 runs.

| Option | Highest miss rate of 8 designs | Width over t's for equal costs: 30 tests, 100 tests |
|---|--:|--:|
| The other run's variance counts in proportion to its mean | 8.6% | Not measured |
| 0.3 of the run's own tail, times the upper bound of its surplus over its mean | 5.6% | 1.53, 1.39 |
| **0.5 of it** | 4.4% | 1.71, 1.54 |

The first option fails because the samples that miss understate the surplus too. The chosen term is 0 where the normal bound is a difference of 0, so it hardly affects gates at 0.

## Groups that multiply one run's costs

If every fork runs every test, the tests' means do not show the forks' tail. The same extension therefore applies to the variance of each factor's effects, less the other run's.
Misses in 600 runs, with a shape of 0.8 against 0.1:

| Design | Before | By tests | Also by groups | With that variance times 1 + 16 / K |
|---|--:|--:|--:|--:|
| 20 clusters | 8.8% | 3.2% | 3.2% | 2.0% |
| 8 forks with their own tests | 10.5% | 5.7% | 5.3% | 3.0% |
| 8 forks that share the tests | 13.7% | 13.2% | 6.3% | 0.8% |

The last column widened eight forks with equal effects of 0.3 by 47%, so the factor is 1 + 10 / K. Single runs missed in at most 3.7% of these designs, and are unchanged.

## What remains

Twenty costs with a shape of 1.2, noise of 1.2 against 0.3 and a ratio of 1.3 miss in 5.6% of 3,000 runs. That is the worst of the 48 designs of `costs_paired`.

Rare large costs that the bulk does not predict. If a tenth of the candidate's attempts cost five times as much, 15 to 500 tests miss in about 7% of runs.
Some resampled pairs of real agents, scaled to equal means, miss in up to 12%, as the t test does in up to 15%.
