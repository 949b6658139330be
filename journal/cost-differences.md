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

## Rare outliers

Those terms read the tail from the bulk. Real agents also have outliers that the bulk does not predict: in tau2-bench's telecom domain, 3 of one model's 456 attempts cost ten times the mean.
Resampled pairs missed in up to 14% of runs and single runs in 16%. A sample without the outlier is also a sample of an agent that has none, so any fix must widen sound runs.

A copy of the formula on arrays, equal to the product's to 10⁻⁹, ran about 2,400 designs with 2,000 samples each. They resample 20 to 278 tasks with 1 or 4 attempts from tau2-bench's costs and durations
and from METR's tokens. Pairs are taken as they are and scaled to equal means. U is the share that a sample may lack, μ the mean, and ν the noise of the attempts as a share of μ.
The table has each group's highest miss rate. *Mixtures* have 1% to 10% of attempts at 3 to 10 times the cost. *Power* is the share of a paired t test's decisions where that has 80%, for tau2-bench's agents against
themselves; *width* is their margin over t's.

| Option | tau2: pairs | One run | METR: pairs, unscaled | Scaled | Mixtures, pairs | Power | Width |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 13.6% | 15.7% | 24.9% | 26.2% | 22.2% | 87% | 1.27 |
| 5 U μ, in quadrature | 4.2% | 5.8% | 5.0% | 25.4% | 8.2% | 28% | 3.05 |
| 4 U times the largest deviation of either run, in quadrature | 1.6% | 4.8% | 3.6% | 3.2% | 0.7% | 6% | 4.94 |
| U μ min(8, 10 ν √2), in quadrature | 2.8% | 5.5% | 4.3% | 24.4% | 7.2% | 35% | 2.33 |
| U min(6, 8 ν √2) times the larger mean, added to t's margin | 1.2% | 3.6% | 4.2% | 9.2% | 2.9% | 15% | 2.61 |
| **U min(6, 8 ν) (μ + margin), added to t's margin** | 2.1% | 3.6% | 3.6% | 9.6% | 6.6% | 28% | 2.30 |
| The same with 6 ν | 3.4% | 4.5% | 5.8% | 9.6% | 8.3% | 39% | 2.02 |

One run has U min(4, 8 ν) μ. With the comparison's term, its mixtures missed in 4.0% instead of about 8%, but 32 log-normal costs were 1.21 times as wide, which broke their scenario's bound on width. Its real costs miss in at most 3.7%, with a standard error of 0.4.

Scaling with ν keeps deterministic and proportional costs as they were, and lets repeats count without trusting a number of attempts that copies could raise.
Refusing a pass without `score_range` was not needed, and would decide less: a range of 11 μ gives a margin of at least 7.7 U μ.

The term fades with the skewness. A ramp from 0.3 to 0.8, in place of 0 to 0.5, let single runs miss in 6.3%. Scores of both signs must exceed two standard errors of skewness, or 30 normal scores would pay in most samples.
So must scores far from 0. A first version read their sign too, and omitted the term below non-negative scores. A change of sign then moved the bounds of scores around −10,000 by half of the width.

**Checks afterwards,** on the product with 500 runs each:

| Design | Before | After |
|---|--:|--:|
| The three worst designs of tau2-bench, new samples | 10.0% to 14.2% | 0.2% to 0.4% |
| The same, negated | 9.4% to 14.2% | 0.2% to 0.4% |
| The same, less their mean, so that they have both signs | 9.4% to 14.2% | 0.8% to 4.6% |
| 18 designs from the dollar costs of METR's earlier release | Up to 3.0% | Up to 2.2% |

Log-normal pairs of 15 to 30 tests, one noisier and dearer, fell from 5.6% to under 2.7% on arrays.

**What it costs.** Median width over t's, for one run and for a comparison, without `score_range`:

| Scores | 30 tests | 100 | 500 | 5,000 |
|---|--:|--:|--:|--:|
| Log-normal, shape 0.5: before | 1.33, 1.27 | 1.12, 1.06 | 1.06, 1.01 | 1.02, 1.00 |
| After | **1.91, 3.10** | **1.63, 2.15** | **1.29, 1.50** | 1.10, 1.15 |
| Normal around 50: before | 1.35, 1.55 | 1.18, 1.02 | 1.07, 1.00 | 1.02, 1.00 |
| After | 1.45, 1.77 | 1.20, 1.25 | 1.07, 1.03 | 1.02, 1.00 |
| Uniform grades: before | 1.07, 1.09 | 1.04, 1.01 | 1.03, 1.00 | 1.01, 1.00 |
| After | 1.07, 1.17 | 1.05, 1.06 | 1.03, 1.02 | 1.01, 1.00 |

A later rule for [grades](#grades-are-mildly-skewed-too) restored the comparisons of the normal and uniform scores. Normal scores around 0, ratings and percentages of passes are within 0.01 of before. On the published results, comparisons make 34 of the t test's 38 decisions for tau2-bench (before: 38), and 409 of 445 for METR (437).
`plan` has the same term, and names 1.6 to 2.3 times as many tests for costs. Without it, plans for 80% power reached 23% to 72%.

## Grades are mildly skewed too

An independent tester (a model) found that F1 scores with a mean of 0.3, without `score_range`, paid the whole term: a better model passed 14 of 100 gates, where it had passed 77.
Their skewness of 0.6 is that of the bulk of some real costs. Each option below applies to comparisons. The widths are upper margins over t's for Beta(2, 5).

| The term counts | Highest miss rate: tau2, unscaled | METR, unscaled | Width: 30 tests | 100 | 500 |
|---|--:|--:|--:|--:|--:|
| From a skewness of 0 | 2.1% | 3.6% | 2.89 | 2.12 | 1.49 |
| From 0.5 | 4.2% | 14.6% | 1.61 | 1.37 | 1.13 |
| From 0.7 | 5.5% | 19.1% | 1.30 | 1.03 | 1.00 |
| If the fourth roots' skewness exceeds −0.3 | 7.3% | 7.6% | 1.61 | 1.05 | 1.00 |
| If the skewness exceeds the coefficient of variation by 0.2 | 5.5% | 22.7% | 1.27 | 1.02 | 1.00 |
| **From 0.7 and beyond chance if the highest score is in (0.5, 1], (5, 10] or (50, 100]; otherwise from 0** | 3.1% | 3.6% | 1.26 | 1.03 | 1.00 |

No shape separates them, so the last rule reads the scale. That has a price: with each design rescaled into such a window, tau2-bench misses in up to 6.0% and METR in 23.9%, about as before the term.
Scores of both signs have the same threshold, which took one design from 0.8% to 4.0% of 500 runs. Single runs keep the whole term, because the rule let tau2-bench's costs miss in 6.2% in their own unit.
An inconclusive gate on scores without a range now names `--score-range`.

## What remains

Outliers far beyond ten times the mean. One of METR's agents has a few tasks at over 25 times its mean tokens, and misses in 10% of single runs and scaled pairs.
Mixtures with 2% to 5% tenfold attempts and little other noise miss in up to about 8%. The third option covers the pairs, but decides almost nothing.
