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

### Copies in the originals' own forks

The two misses above, and worse ones with random worker IDs, had one cause: every order was a property
of a record, and such copies have the originals' properties. Only the overlaps separate them. The search
now also propagates: a set that overlaps a member of a partition is no member, and the last remaining
holder of an ID is one. It starts from the sets with private IDs, or else from the largest set, and
repeats on the sets that are left.

The design above, with copies in random old forks. A cell is the smallest and the median width with copies
over that without, and the coverage, in 200 runs.

| Copies | Worker IDs | Six orders | With propagation |
|---|---|--:|--:|
| Sharded again at random | Random | 0.41, 0.54, 78% | 1.00, 1.00, 96% |
| | The originals' | 0.48, 0.72, 90% | 1.00, 1.00, 96% |
| Partial, split, merged and sharded again | Random | 0.40, 0.99, 94% | 0.40, 1.01, 96% |
| | The originals' | 0.39, 0.99, 93% | 0.46, 1.00, 93% |
| Whole | Random | The same | 0.68, 0.96, 95% |
| | The originals' | The same | 0.63, 1.08, 96% |

On 100 unseen seeds of the property test's designs, no partial, split, merged, re-sharded, shifted or
scattered copies narrowed a run, whether all or 60% of them were added. Whole clones narrowed 17 to 19
runs, and three mixtures of kinds 22 to 34, mostly those with a common core. Copies with worker IDs that
sort apart from the originals' narrowed none, in any mixture.

Wrong guesses:

- **One partition and its complement are enough.** Three layers need the search on what is left.
- **The search can stop when a step grows the partition by less than half.** Shifted boundaries form a
  chain, which grows by two sets a step. The bound is now on the IDs that the steps read.
- **The largest set is always a good start.** With a part of the copies, it is often a copy, and it
  conflicts with the originals that kept private IDs: 94 of 150 runs narrowed, and 40 without it.

Not built: counting a clone at full weight in each branch that holds it. It would make the variance
unbiased for any placement, but the readings already give a coverage of 95%.

### Why no method meets the rule for every placement

Let forks A and B each run the same n deterministic tests, one in each record, and let half pass. Call
that run X. Let R consist of A's passes and B's failures. X is R plus whole clones, so the rule demands
that X be as wide as R. If a fork passes everything with probability θ and otherwise nothing, one fork of
each kind has the probability 2θ(1 − θ), which exceeds 5% for θ from 0.026 to 0.974. A valid interval for R
must therefore span about that range, and so must that of X, for any n. No method has both the rule for
every placement and an interval that shrinks on a repeated suite. The records of X are the same whichever
were first, so only a choice of readings is possible. For other copies, finding any partition is the exact
cover problem, which is NP-complete; that does not show that the mixtures above cannot be found.

The same argument fixes the price of `sliding_window_of_eight`. Its outer two windows hold every ID. The
eight indicator vectors are linearly independent, so whatever the six inner means are, some scores of the
outer two give them. The run is then two records plus six copies, and the rule demands the width of two
branches, at 1 degree of freedom. Its 3.26 cannot be won back under the rule.

## Workers without a lineage

600 trials of 200 pass/fail tests a worker, with a probit effect of 0.4. The width is that without effects.

| Workers | Coverage before | After | At a gate | Width after / before |
|--:|--:|--:|--:|--:|
| 2 | 40% | 82% | 85% | 1.00 |
| 3 | 36% | 91% | 93% | 1.18 |
| 4 | 36% | 95% | 96% | 1.25 |
| 5 | 96% | 96% | 96% | 1.00 |

That version put a floor of 4 under the degrees of freedom, with a warning and a second interval for
gates. Treating all such workers as shards would have lost the coverage of five or more. A ramp on the
significance of their spread made two random halves of one log about 3 times as wide.

Two workers stayed at 82%, because the test for a warning misses effects that happen to agree. The floor,
the warning and the second interval are now deleted: workers are draws unless `branch_depth=0`. With 1,000
trials, and the width over that of independent tests:

| Workers | Coverage with the floor | As draws | Width without effects, with the floor | As draws |
|--:|--:|--:|--:|--:|
| 2 | 82.9% | 96.0% | 1.02 | 4.72 |
| 3 | 90.7% | 94.9% | 1.25 | 1.95 |
| 4 | 93.4% | 95.1% | 1.31 | 1.50 |
| 5 | 94.5% | 94.5% | 1.33 | 1.33 |

The width is the price of Student's t at 1 degree of freedom, which large effects need. The width bounds of
`two_shards` and `four_without_lineage` were raised for it.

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

With Zipf evidence a few dozen of 40,000 records have no private ID, and their reading doubled the
fit. Skipping that reading is unsafe, because a few copies can add branches and so degrees of freedom. They
are left out of the estimate instead, if they are at most 0.2% of the records: 10 queries instead of 18, and
118 ms of CPU instead of 242 (the best of 5, on a loaded machine). A first limit, that of strays, was 1 record
in 9 for small runs, and visibly changed their estimates and floors.

The propagation costs only runs that are searched for a partition. With 40,000 records of 100 IDs and no
private ones, in three alternating measurements: a uniform pool took 216 to 281 ms and not 216 to 238, and
sliding windows 112 to 122 ms and not 92 to 108, in 29 rounds and not 15. 400 windows take 57 rounds.

The package grew from 2,260 lines to 2,408, and is now at 2,254. Deleted: the rule that discarded forks, the
count of shards, the merging of clones into units, the treatment of workers without a lineage, the batching of
products (`gather_rounds` does that), the smooth step, and one of two rules for a negligible cluster.
Two more deletions were measured and not made. Without the rank test, `skewed_5_samples` covers 92% and not 100%.
Without the skewness test, 150 log-normal workers of 100 samples with unequal variances cover 70% and not 91%.
