# The checks that the score interval misses, and why

## Problem

`forkline-scores/4` and `forkline/5` miss six bounds on width and one on coverage that 0.4.0's scenarios set. A bound may give way only to a rule of the method, and must then hold with the declaration.

## Widths and coverage

Widths are medians, in multiples of 3.92 standard errors. Each figure has 1,000 runs, or 400 in the last two rows.

| Scenario | Bound | Default | Rule | Declaration | With it |
|---|--:|--:|---|---|--:|
| Ten tests that 20 workers share | 1.5 | 1.61 | Undeclared repeats may be retries | `trial` | 1.16 |
| Shards drawn by Zipf's law | 1.3 | 1.37 | The same | `trial` | 1.20 |
| 100 log-normal costs on five workers | 1.45 | 1.53 | Workers without a lineage are branches | `trial` | 1.17 |
| 20 workers at 0.99 | 1.4 | 1.74 | The same, with effects of up to 0.8 | `trial` | 1.22 |
| **Missed:** eight forks at 0.97 | 1.3 | 2.24 | Effects of up to 0.8, and a monotone bound | None is true | |
| Means with unequal precisions | 1.15 | 2.92 | The interval also covers weights by sample count | `precisions="independent"` | 1.03 |
| Coverage if a tenth of 16 forks fail whole | 92% | 82.5% | Effects are about normal on the probit scale | `distribution_free_interval` | 99.8% |

With the declaration, the first four cover in at least 96.6% of runs, and the means in 94.0%. For the eight forks, `branch_depth=0` gives 0.42, but it is false: the forks have effects, and it covers in 63%.
[The lower margin alone](interval-power.md#checks-that-changed-or-are-missed) of any monotone bound takes 1.24 of the 1.3.

## Coverage and width on the designs that chose the method

Each design has up to 1,000 runs. It stops earlier, from 200 runs on, once it is below 3.5% at p < 0.03. Widths are against 0.4.0 on the first 40 of the same runs.

| Suite | Designs | Highest miss rate | Median width over 0.4.0's |
|---|--:|--:|--:|
| Random trees, prompts and clusters | 120 | 3.1% | 1.01 |
| 2 to 32 forks with the largest effects | 48 | 2.5% | 1.00 |
| Named scenarios | 54 | 2.6% | 1.00 |
| Random comparisons | 40 | 2.7% | 1.03; 1.05 without effects |
| 2 to 64 forks of 1,600 tests, at 0.7 and 0.97 | 15 | 2.8% | 1.13; 1.21 without effects |

A grid of 1,260 single runs with the largest effects has 3 to 64 forks of 2 to 5,000 tests, rates of 0.6 to 0.997, and 12,000 runs each. Nine designs missed in more than 3.5%.
Seven had 20 or more large forks at 0.99 or more, with up to 4.9%. Two had small forks with at most one failure in all, with up to 4.5%.

| Change to the offset of step 3 | Designs over 3.5% | Large forks | Small forks |
|---|--:|--:|--:|
| Its limit grows by half at 0.997, and its share for groups of several tests has a root | 5 | 4.0% | 4.5% |
| **Its limit grows by half at 0.995** | 4 | 3.9% | 4.5% |
| **With that, its spread is that of a rate 2.5 unseen tests lower, in place of one** | 2 | 3.9% | 3.3% |

The grid flatters the last row, because its rates step over the worst case. By exact calculation at the bound itself, one failure in eight forks of five tests
still misses in 4.6% of runs (5.1% before). Eight forks of ten tests went from 4.9% to 3.1%, and 14 forks of ten from 4.7% to 3.1%. That costs eight forks of 30 tests with one failure
a bound of 0.947 in place of 0.956. [A later change](bugs/few-failures-in-forks-miss.md) covers the rest.

## Decisions on 15 problems

On MathArena's results of 16 models on 15 AIME problems, a comparison makes 65 of a paired t test's 78 decisions. The target of 90% needs 71.
The t test is not valid there. Take a pair's own differences, and add rare regressions from 1 to 0 that cancel their mean: it then finds the difference in up to 11.5% of runs.

| Margin for an unseen regression U, with the standard error E | Decisions | Worst miss on those pairs | Worst exact miss on sparse differences of 15 to 200 tests |
|---|--:|--:|--:|
| **0.7 U + 0.5 E** | 65 | 2.5% | 3.6% |
| 0.7 U + 0.35 E, or 0.75 U + 0.2 E | 69 | 2.8% | 3.7%, in three and two of 12 families |
| 0.8 U | 69 | 2.8% | 3.9% |
| 0.7 U + 0.35 E, without the corrections for sparse and skewed differences | 72 | 3.8% | Not measured |

Every formula that decides more misses more than 3.5% in more designs, so none was taken.

## Review of changed tests

- The test of 20 heavy costs among 200 had become a case of another test, with the same run count and bound. It has its name and its data again: 50 misses in 2,000 runs, of 73 allowed.
- The test of ten log-normal costs again has 500 runs and allows 5%. It misses in 2.8% of them, and in 3.7% of 4,000 others.
- Branches without a common test are [not searched for copies](shared-method-work.md). On 1,498 random runs with clones, partial copies, repeats and nulls inside such branches, forcing the search changed no estimate, interval or warning.

## Strata at opposite ends of the range

The unseen test of step 1 lowered the estimate by its mean. If half of the strata are at 0 and the others at 0.96, a failure in the latter lowers it by twice that.
With 120 tests in 2 to 60 strata, the lower bound missed in 7.1% to 8.3% of about 1,400 runs, and at 0.9 in up to 6.0%. The unseen test now lies in the stratum where it moves the estimate most.
Those 15 designs miss in at most 3.2%. They are 5% to 31% wider, most where a stratum has hardly any failures.

Comparisons correct for the measured skewness, which [strata of two tests hid](bugs/small-strata-hide-skewness.md).

## The worst designs of the calibration were chance

The manual's table has 400 runs for each design, so its highest rates reach 4.8%. All 394 designs but the comparisons of costs were run again with that seed. Each one at 3.0% or more
then got new runs in steps of 1,000, until its rate was 2.5 standard errors from 3.5%. This preceded the changes for rare costs and few failures, which only widen.

| Suite | Designs repeated | Highest of 400 runs | Highest in the new runs | Its runs |
|---|--:|--:|--:|--:|
| Random comparisons | 3 | 4.8% | 2.7% | 4,000 |
| Random designs | 2 | 4.0% | 2.9% | 7,000 |
| Forks with the largest effects | 5 | 4.0% | 2.5% | 3,000 |
| The same, compared | 3 | 3.8% | 2.5% | 2,000 |
| Clusters | 3 | 3.8% | 1.9% | 1,000 |
| Clusters whose size predicts their score | 1 | 3.8% | 2.8% | 7,000 |
| Log-normal costs | 4 | 3.5% | 2.9% | 8,000 |
| Forks without effects, compared | 1 | 3.0% | 1.1% | 1,000 |

None is a miss. The one real excess, 5.6% for twenty compared costs, went with the [allowance for rare outliers](cost-differences.md#rare-outliers).
