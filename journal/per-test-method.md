# The interval for per-test scores

## Problem

A first design (mean over distinct tests, CR2 over clusters, a jackknife over branches, Gaffke's bound)
had five known faults. Each cell below is the coverage of the 95% interval in percent, then the median
width over 3.92 standard deviations of the estimate. "Before" is that design at 2,000 trials, and
"after" the first version of this method at 400, on the same outside scenarios.

| Scenario | Before | After | Change |
|---|---|---|---|
| 12 prompts crossed with 8 branches | 45 | 95.8, 1.15 | Factors |
| 5 clusters, pass rate 0.9, strong cluster effects | 74.2, 1.04 | 100.0, 1.40 | Weight of the pseudo-score |
| 2 strays beside 98 workers | width 12 | 98.8, 1.14 | Trunk, with a ramp |
| Branches of 40, 16, 8, 6, 4, 3, 2, 1 workers | 99.8, 2.98 | 98.5, 1.49 | Capped weights |
| One branch of 72 and eight of 1 | 97.4, 4.85 | 100.0, 1.95 | Capped weights |
| Clusters with the sizes of SWE-bench's repositories | 99.9, 2.47 | 99.8, 1.36 | Capped weights |

## Uneven branches and clusters

CR2 weights a group's squared residual by its squared weight, so a dominant group leaves one degree of
freedom. Reweighting the estimate would bias it. The groups are draws from one distribution, though, so
only the *measurement* of their variance needs even weights.

- **Profiling the between-branch variance** (solving Q(τ²) = its quantile) reduces to the first design
  for equal branches. Rejected on paper: it needs a root search with weights that depend on the scores,
  and its chi-squared approximation fails for two giant branches among thousands of tiny ones.
- **Capped weights, subtracting all of the groups' noise.** Rejected on paper. The t argument needs the
  total variance to be at least the measured one. Light groups are noisy, so the term would be 0 in a
  third of the trials in which it matters.
- **Capped weights, subtracting at most the variance that the tests already have** (chosen). It errs on
  the wide side by the light groups' noise, so the cap is chosen by expected width from the sizes alone.

Two branches stay 2.8 to 4.2 times too wide. Deeper forks cannot bound the top one: a top fork with an
effect and no effects below it is a plausible run, and one degree of freedom is all that it shows.

## Shared IDs

Summing one cluster variance for each ID counts a pair of workers once for each ID that they share.
Normalizing by the number of IDs halves the effect of each of two crossed prompts. Instead the
partitions label each record with its four largest sets of co-holders, and the root colours those sets
into factors, each of which reuses the jackknife. Taking each record's n-th largest set as factor n
would split crossed factors of similar size. Importers list a prompt for each test, which would turn
2 shards x 4 seeds into two prompt groups; hence the rule that such IDs must have more holders than any test.

## Rare failures

A pseudo-score with the weight of a whole cluster is exact if clusters fail whole, but by calculation is
3.7 times too wide for 25 clusters at a pass rate of 0.97. The weight therefore falls with the number of
failures, which are the evidence on the correlation: 1.16 there, and 99.7% coverage when clusters do
fail whole.

Forks first had no such weight. One of 240 random designs (5 uneven branches, rate 0.97, strong effects)
then covered 65.3%. The clusters' rule, limited to the root of the group size, widened 8 forks at 0.97
from 1.25 to 1.50. With the divisor squared, the two are 99.8% and 1.22. The limit is a compromise: an
exact rule would give [0.79, 1] to 16 branches that pass everything. Workers of a flat lineage are
exempt, because they are usually shards. One random design of 16 such workers, whose effects and prompts
have 85% of the variance at a rate of 0.9, covers 90%.

## Strays and shards

A linear ramp of the stray fork's margin gave 2.67 for 3 strays among 60 workers, over the bound of 2.5
that was set beforehand; smoothstep gives 1.91. Shards without a lineage count as replicates by their
share of repeated tests. With a linear rule, two shards of 100 that disagreed on their one common test
were 2.1 times as wide as the floor, so the share is squared.

## Skewness

Coverage and width by the multiple of Johnson's correction on the long side, 20,000 trials:

| Scores | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| 30 log-normal | 88.2, 0.82 | 91.5, 0.92 | 93.8, 1.02 | 95.3, 1.12 |
| 100 log-normal | 91.4, 0.89 | 94.0, 0.98 | 95.8, 1.08 | 96.9, 1.17 |
| 30 Gaussian | 94.7, 1.02 | 95.1, 1.04 | 95.4, 1.06 | 95.6, 1.08 |

1.75 reached the width bound of 1.45 on five shards of 20. The short side almost never misses, so it is
pulled in by half of the correction: 32 log-normal tests went from 94.2, 1.03 to 93.9, 0.99.

## Comparisons

Each run's jackknife uses the tests' differences, since the tests' own variance cancels. Where the two
runs shard alike, each jackknife then sees both runs' effects. The overlap of the two groupings, the same
quantity that relates two factors, removes the double count: 94.4, 1.10 for aligned forks.

## Repeated looks and plans

Refitting at the confidence level of Robbins's boundary would double each provisional reduce. Scaling the
margins needs only the result, so it serves both methods and comparisons. It covered at all looks in 95%
to 100% of 200 runs of seven designs, which was misleading: with 4 branches and strong effects it covered
59%, because the first workers were all in one branch. Starting at the eighth worker gives 99%.

A plan from the point estimate of the branches' variance had a power of 71.7% for 80%. An 80% upper bound
gives 82.2%.

## Audit

An independent audit found that strays were counted in workers: one record with a single score beside
four workers, or one test beside one cluster, gave [0, 1]. They are now counted in scores, for clusters
too. It also found that one-test workers that tie were deleted together as clones, which was 1.8 times
too wide; small groups are no longer merged. A fork of 30 workers beside one of 1, both with real effects,
covers 31%. Its data are those of a stray, so only `branch_depth` can tell them apart.
