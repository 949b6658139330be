# Copies, shards and unseen zeros in the method for means

## Problem

An audit of `forkline/2` found wrong intervals between its special cases.

- A clone of each worker in a retry fork gave 0.30 times the width, because of a rule that discarded
  the forks when most units had clones. Split, merged and scattered copies gave as little as 0.19.
- Workers with effects and no lineage were covered 35% of the time if there were four, and 96% if five.
- Partial credit near the maximum was covered 86% of the time.
- Forking good parents more often gave 54% coverage, and no warning.

## Copies

A mean cannot show which of two overlapping records came first, or whether a record on known tests
is a copy or a new attempt. `forkline/3` fits each candidate set of originals and takes the largest margins.

The table has the median width with copies over that without, in 8 runs of 8 forks of 5 workers with
30 private Gaussian scores each. Each cell is `forkline/2`, then `forkline/3`.

| Copies | In a retry fork | Each in a new fork | No lineage | In random old forks | The same, under old worker IDs |
|---|--:|--:|--:|--:|--:|
| Whole | 0.39, 1.00 | 0.39, 1.00 | 0.39, 1.00 | 0.39, 1.03 | 0.66, 1.02 |
| Half of each | 1.00, 1.00 | 1.00, 1.00 | 0.45, 1.00 | 1.00, 1.00 | 0.68, 1.00 |
| Split in two | 0.87, 1.00 | 0.53, 1.00 | 0.29, 1.00 | 0.54, 1.00 | 0.57, 1.00 |
| Merged in fours | 0.87, 1.00 | 0.52, 1.00 | 0.39, 1.00 | 0.66, 1.00 | 0.78, 1.00 |
| Sharded again at random | 0.87, 1.00 | 0.49, 1.00 | 0.19, 1.00 | 0.53, 1.00 | 0.70, 0.78 |
| Whole, half and merged | 0.91, 1.00 | 0.52, 1.00 | 0.39, 1.00 | 0.63, 1.03 | 0.47, 0.80 |

The two misses have copies with the originals' sizes, forks and worker IDs. Only the order by worker ID
separates whole copies in random old forks, so random IDs would defeat it too. Among 40 pass/fail
replicates of one test set, 12 clones still give a median of 0.88 to 1.01, as their ties look like chance.

Options that were reasoned about and not built:

- **Drop the copies and fit once.** Of 64 replicates that each lack a few tests, one complete worker
  would remain.
- **Contain each reading's interval.** One replicate's noise would widen every such run. The margins
  are taken around the run's own estimate instead.
- **Accept any minimal cover.** Two of those 64 replicates cover all tests, at 1 degree of freedom.
  A cover must therefore have private IDs in the whole run, or be a partition.
- **Give a clone to the branch whose mean is nearest.** Where every fork repeats the same
  deterministic shards, that sorts the shards by score and invents a fork effect.

Wrong guesses:

- **Two orders by branch size are enough.** Worker IDs were added at once for copies in old forks.
  With size in samples, and a set ranked by its worst record, mixed copies still gave 0.42 to 0.67.
  Size is now in records. Split and merged copies under old worker IDs gave 0.57 and 0.78 until the
  order by sample count.
- **Ties are chance where replicates fill the range between their extremes.** That left clones of
  pass/fail replicates at 0.81 to 0.95. Counting pairs that differ by one point gives a median of 0.99.
- **Ties in a nearly deterministic run are all copies.** Four forks that repeat 100 shards of 10 tests,
  with a few flaky, were 4.6 times too wide: one fork kept every clone, and the others only their flaky
  shards. A reading now keeps one record of each such set, and the width is that of `forkline/2`.

The price is paid where a few records hold every ID. `sliding_window_of_eight` went from 1.21 to 3.26
times the oracle's width, since its six inner windows may be copies of the outer two. Three replicates
that each lack 5% of the tests are 1.27 times as wide as before.

## Workers without a lineage

600 trials of 200 pass/fail tests a worker, with a probit effect of 0.4. The width is that without effects.

| Workers | Coverage before | After | At a gate | Width after / before |
|--:|--:|--:|--:|--:|
| 2 | 40% | 82% | 85% | 1.00 |
| 3 | 36% | 91% | 93% | 1.18 |
| 4 | 36% | 95% | 96% | 1.25 |
| 5 | 96% | 96% | 96% | 1.00 |

Treating all such workers as shards, with a warning, would have lost the coverage of five or more.
Treating them all as draws makes two shards several times too wide. A ramp on the significance of
their spread was built first. It made two random halves of one log about 3 times as wide in a test, and
it would lower the coverage of five workers with weak effects. The adopted floor of 4 degrees of freedom lowers
no coverage of disjoint workers. Two workers whose effects happen to agree remain undetectable.

## An unseen zero

Partial credit near the maximum went from 86% to 100%, and `graded_one_log` from 89% to 100%, at a width
of 1.39 and not 0.98. A first formula added the zero's margin to Student's in quadrature, and made one
worker of five samples 1.60 times the oracle's width. Gaffke's bound on the shortest range that fits
gives 1.41, against 1.29 without either. Scores of 100 ± 0.4 are 8 times too wide until a range is declared.

## Cost

Finding private IDs takes one pass over the index. As an extra query it slowed the reduce of 40,000 workers
by up to a half. It now also selects the record that stands for a re-executed worker, which took
two overlap queries. Median milliseconds of 60 reduces (20 for Zipf), the two versions in turn on a loaded
machine. The first four runs are the simulator's, with 200 IDs a worker and 5% re-executions.

| Run | `forkline/2` | `forkline/3` |
|---|--:|--:|
| 90% shared | 45 | 42 |
| Inherited | 73 | 65 |
| Zipf | 273 | 225 |
| Disjoint | 34 | 31 |
| 90% of 20 IDs shared, no re-executions | 37 | 36 |
| All workers on one set of 50 tests | 38 | 44 |
| 2,000 clones beside their originals | 43 | 51 |
| 2,000 clones in a retry fork | 46 | 76 |

A run without re-executions has one more round. Each distinct reading costs one more fit.

The package grew from 2,260 lines to 2,406. Deleted: the rule that discarded forks, the count of shards,
the merging of clones into units, two overlap queries and a second copy of the comparison's margins.
Two more deletions were measured and not made. Without the rank test, `skewed_5_samples` covers 92% and not 100%.
Without the skewness test, 150 log-normal workers of 100 samples with unequal variances cover 70% and not 91%.
