# Costs whose forks or clusters differ had too low an upper bound

**Found by** an independent tester (a model).

**Symptom.** Eight forks had 80 log-normal per-test costs each, times a log-normal factor of the fork with σ = 0.8. The upper bound was below the mean
in 10% of the runs.

**Cause.** The [extension for long tails](scores-model-limits.md#long-tails-fixed-for-log-normal-costs) grew only the margin of independent tests.
Effects that multiply costs are skewed too.

**Fix.** It also grows what clusters and factors add, without their allowance for few groups, as the correction for skewness of means does. No lower
bound or estimate changes, and no upper bound falls.

From 1,000 trials, alike for forks and for clusters:

| Groups, σ | Upper misses before | Now | Median width before | Now |
|---|--:|--:|--:|--:|
| 4, 0.8 | 14.1% | 7.8% | 4.04 | 6.38 |
| 8, 0.8 | 10.2% | 6.0% | 2.57 | 3.96 |
| 20, 0.8 | 8.4% | 6.4% | 1.73 | 1.97 |
| 8, 0.4 | 4.4% | 3.7% | 1.17 | 1.27 |
| 2, 0 | 0.4% | 0.4% | 2.84 | 2.86 |
| 8, 0 | 1.4% | 1.4% | 0.41 | 0.41 |

**Cost.** Five shards of 20 costs without a lineage or effects have 1.51 times the oracle's width, where they had 1.41, and 1.39 in 0.3.0.
That exceeds the bound of 1.45 set for this design; with `branch_depth=0` they have 1.07, and cover 95.7% of 1,000 trials. The digest
of `forkline-scores/3`, which is unreleased, changed: in five of its 30 runs, the upper bound of the metric `cost` rose.

**Rejected.** Growing the whole margin leaves 5.8% of misses in the second row, in other trials, but makes two forks without effects 2.1 times as
wide.

## Open: misses on one side

The upper bound should miss in 2.5% of runs. For 100 costs with σ = 1.5 in one record, it misses in 5.3% of 2,000, and in 6.3% for their mean. The
mean of 80 costs with σ = 1 has 7.0%. The lower bound misses in under 0.5%.

**Failed attempt.** It multiplied the ratio in `compute_long_tail_extension` by a factor. Each cell has the percentage of upper misses in 2,000 runs,
for means and for per-test scores.

| Factor | 100 costs, σ = 1.5 | 80 costs, σ = 1 | 8 forks, σ = 0.8 | Width of the five shards |
|---|--:|--:|--:|--:|
| 1 | 7.7, 5.8 | 8.3, 4.2 | 7.1, 6.7 | 1.51 |
| 1.25 | 5.6, 3.9 | 8.0, 3.5 | 7.1, 5.9 | 1.63 |
| 1.5 | 4.2, 2.6 | 7.8, 2.9 | 7.1, 5.3 | 1.81 |

At 1.5 the five shards are 30% wider than in 0.3.0, beyond the limit of a quarter, and most designs still miss too often. At 1.25 they are within it,
but that factor was not kept either. `lognormal_32_tests`, which covers 95.1%, went from a width of 1.32 to 1.69, against 1.00 in 0.3.0, and
failed its test's width bound. Thirty exponential costs, whose upper bound misses in 1.8%, became 20% wider.

## A copy could narrow the interval

The squared margin is the largest of all readings of the copies. The corrections for skewness and long tails were not: they used the run with its
copies. For two workers on 20 costs, a copy of one narrowed the interval by up to 30% in 100 runs, before and after this fix. The fix made that more
frequent in other designs: of 756 random runs with copies outside their forks, 6 narrow by over 5%, where 2 did. Each still contains its interval from
before the fix.

**Fix.** The interval of unbounded scores contains that of each reading. Under `branch_depth=0`, no reading omitted a clone, since no order separates two
records of one size and branch. The run without its [certain copies](few-retries-undercover.md) is now a reading there.

Width with a copy of one worker over that without, in 100 runs on 20 log-normal costs:

| Workers | Lowest before | Now | Median before | Now |
|---|--:|--:|--:|--:|
| 2 | 0.70 | 1.00 | 1.05 | 1.05 |
| 2, `branch_depth=0` | 0.44 | 1.00 | 1.12 | 1.20 |
| 3 | 0.83 | 1.00 | 1.08 | 1.09 |
| 5 | 0.88 | 1.00 | 1.07 | 1.09 |

Four designs of counts with ties by chance kept their mean width to three decimals. The digest of `forkline-scores/3` changed again: one `cost` of its 30 runs is 0.03% wider.

**Open.** A difference does not join its readings' intervals, because each lacks the other run's terms; that was not tried. The lowest ratios of comparisons in those four rows
are 0.98, 0.92 (0.72 before), 0.94 and 0.97.

**Test.** `tests/pooling/scores/test_long_tails.py` and `test_copied_costs.py`. For what is open, `tests/known_issues/test_skewed_fork_effects.py` and
`test_score_model_limits.py`.
