# Ranks and trends

**Problem.** A lab asks which of 30 models is best, and where a training run got worse. Uncorrected pairwise tests order 30 tied models in 98% of trials.
Tests of neighbouring checkpoints miss a gradual fall, and those that ignore forks raise an alarm in 75% of flat series.

**Boundary.** Both analyses read only the reports of gates, so they inherit the method's allowances, its refusals and the rule for missing scores. They are generators of queries,
which a process or a node answers. The tests assert that both return equal documents. Orchestration in the client would have needed a second copy in the page.

**Bounds, set before measuring.** Joint coverage of 95% in each design, and 90% of the pairs that a paired t test with Bonferroni's correction decides, in designs without forks, clusters or missing data.
False alarms in at most 5% of flat series. Power of 80% for a gradual fall of 3 points over 50 steps of 1,000 tests. For a sudden fall of 5 points, 90%, and 80% within two steps.
The right slice first in 80%. All hold; [the manual](../docs/analysis.md#measurements) has the figures. No constant was changed after a measurement.

## Ranks

`experiments/rank_and_trend_options.py ranks` applies each correction to paired t tests, in 1,000 trials of 500 tests:

| Rule | Any claim among 10 tied | Among 30 tied | Decided pairs, 10 spread over 30 points | 30 |
|---|--:|--:|--:|--:|
| No correction | 62.8% | 98.4% | 81.7% | 74.8% |
| Disjoint simultaneous intervals of the runs | 0.0% | 0.0% | 45.5% | 33.2% |
| **Bonferroni on pairs** | 3.5% | 3.7% | 65.3% | 51.0% |
| Holm's steps | 3.5% | 3.7% | 66.8% | 51.8% |
| Tukey's range | 5.3% | 5.5% | 66.6% | 52.3% |

Disjoint intervals need no comparison, and lose a third of the decisions. Holm gains about one point, and repeats the undecided comparisons at each step. Tukey gains as little, and leaves
no slack for a bound that misses more than nominally. Until 0.5.0, a pair that two others implied was not compared. That skipped its refusals: see [the bug](bugs/ranking-mixes-options.md).

The weak spot is few groups. Student's t at the corrected level is large, so eight forks decide 38% of the pairs and 25 clusters 39%. A t test that ignores them decides 79% and 65%, and is wrong.

One trial set of 30 rankings with random nulls covered in only 87%. Sets of 300 and 200 with other seeds gave 97.7% and 98.0%.

## Trends

A gradual fall needs means over several checkpoints. Pooling their records as one run would use the method unchanged, but needs the records, and treats a few checkpoints as a few forks. It was not built.
The variance of a contrast follows from those of its pairs, so the gates' margins are combined, as `combine_margins` does for two. 60 trials for each figure:

| Rule | Finds 3 points over 50 steps, 500 tests | 1,000 tests |
|---|--:|--:|
| t tests of neighbours, with Bonferroni's correction | 8% | 0% |
| All pairs of single checkpoints | 28% | 37% |
| Blocks, one level for all contrasts | 47% | 77% |
| **Blocks, an equal share of the error rate for each size** | 78% | 98% |

| Rule for a block's margin | False alarms: drifting tests | Drifting clusters | Greedy decoding |
|---|--:|--:|--:|
| A pair's margin over √w | 12% | 12% | 33% |
| **Only the noise within blocks averages out** (200 trials) | 1.0% | 0.5% | 0.0% |

If the margin for unseen tests also counts as noise, greedy decoding has 0% and 3% in two sets. Three of 400 tests that fail for good then raise an alarm, although a sign test gives 1/8, so it does not count.

The guarantee for blocks is measured, not proved: margins are not exactly proportional to standard errors, and the pairs are a sample of 4w.

## Repeated looks

Running the trend again after each checkpoint is a further multiplicity. `python -m experiments.repeated_trend_looks` builds three rules that bound the false alarms of all looks together:

- **By look:** the look at n checkpoints gets 1 / (n (n − 1)) of the error rate.
- **Fixed, early:** all looks test a prefix of one family of contrasts, whose blocks are aligned and have 2^k checkpoints. Size k gets 1 / ((k + 1)(k + 2)) of the error rate, and its block j gets 1 / (j (j + 1)) of that.
- **Fixed, harmonic:** the same family, with equal shares for the sizes, and shares proportional to 1 / j up to the limit of 1,000 checkpoints.

The table has the share of series with an alarm. Only the first row looks more than once. The first five rows have 200 trials, and the others 40.

| Series | Now | By look | Fixed, early | Fixed, harmonic |
|---|--:|--:|--:|--:|
| Flat, 12 steps of 200 tests, a look after each | 16% | 4% | 3.5% | 0% |
| A fall of 7 points between two steps of 500 tests | 82.5% | 73% | 73% | 38.5% |
| The last of 5 steps is lower by 8 | 92.5% | 63.5% | 72.5% | 48.5% |
| The last 3 of 12 are lower by 5 | 88% | 31.5% | 54% | 46.5% |
| The last of 12 is lower by 10 | 99% | 75% | 91.5% | 85.5% |
| 3 points over 50 steps of 1,000 tests | 100% | 47.5% | 92.5% | 97.5% |
| The last of those 50 is lower by 8 | 100% | 80% | 90% | 90% |
| 6 points over 24 steps, with 8 forks | 67.5% | 0% | 7.5% | 5% |

Each rule ends the excess of false alarms, and none was kept. A call cannot tell whether it is the only look, so every single look would pay. Under the best rule, `trend --check` exits with 0 after
a lasting fall of 5 points in 46% of series, against 12% now. With forks it does so in 67.5%, against 25%. That trades false alarms for more missed regressions. The expected failure stays.

## What failed

- **Locating a fall at the midpoint of the two levels** put a third, false step into a series with two falls. The cumulative-sum statistic has its maximum at a true change.
- **Naming slices and tests from the blocks that raised the alarm.** Those can be single checkpoints, and the list then had tests that had not changed. Up to eight checkpoints of each level are now compared.
- **A checkpoint that crashed after 300 of 1,000 tests looked complete,** because only its comparisons showed the gap. Each run is now gated with the size of the largest one.
- **`forkline pool` accepted an export of many runs,** and merged workers with equal IDs without a warning. The importer now needs one run.
- **A step of `1.000`,** from a spreadsheet with points for thousands, sorted as 1. Beside plain integers it is now refused.

## Few forks

With two shards that count as branches, a fall from 0.80 to 0.10 in 20 checkpoints raised no alarm, and `--check` exited with 0: Student's t with one or two degrees of freedom
is in the hundreds at a contrast's level. Calling every trend with few forks inconclusive would decide nothing on ordinary data. So a trend is inconclusive only if it has fewer than 12 groups and a fall
is 1.5 times what a known variance would need. With 2 to 10 shards and 5 or 20 checkpoints, none of 100 series with a fall of 11 or 70 points then exited with 0, and 49 of 50 series without a fall did.
In an independent check on other designs, flat series were inconclusive in 15% to 72% of cases with two shards, and in at most 5% with three or four.

## Speed

The target is 5 s for 30 runs of 40,000 workers. These are tied runs of the shape `single-task`, so 435 pairs, on three nodes. Only the release meets it, and only with the runs' own options:

| State | First ranking | Again |
|---|--:|--:|
| Each comparison loads two indexes, on a saturated machine | Stopped after 400 s | |
| Stored summaries; the gate on each run alone still builds its index. Nine cores of their own | 8.8 s | 2.8 s |
| That gate reads the summary too. Twelve cores of a saturated machine | 11.9 s | 5.2 s |
| The same, in a second trial | 10.5 s | 3.9 s |
| Release 0.5.0, 10 s after the last seal. Twelve cores at a load of 15 to 35 | 3.4 s | 3.1 s |
| The same, 65 s after the last seal | 2.7 s | 2.6 s |
| The same with `--missing-score random`, which needs new summaries; three trials | 6.8 to 9.3 s | 2.3 to 3.2 s |

A pair costs 16 ms in a reducer and 3.5 ms in the ingress. Offline, keeping each run's index between gates took a trend of 50 steps and 100,000 rows from 13.6 s to 6.7 s of CPU time.
