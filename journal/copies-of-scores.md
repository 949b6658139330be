# Copies, retries and undeclared workers in per-test scores

## Problem

An audit found four wrong answers under default settings: copies narrowed the interval, retries until a
pass biased the estimate, partial credit near the maximum undercovered, and workers without a lineage
hid their effects. A fifth input, good parents that are forked more, gave a biased estimate in silence.

## Copies

The jackknife deletes a branch, which changes nothing if its scores also stand elsewhere. Each cell has
the lowest and the median width with copies over that without, and the coverage with them, in 400 runs of
`calibration.score_copies` under `forkline-scores/1`. docs/scores.md has the same table for today's method.

| Run | Copies | whole | partial | merged | scattered |
|---|---|---|---|---|---|
| `private` | outside | 0.14, 0.36, 64% | 0.19, 0.53, 77% | 0.14, 0.45, 70% | 0.17, 0.36, 60% |
| `private` | inside | 0.19, 0.40, 66% | 0.26, 0.70, 84% | 0.17, 0.46, 69% | 0.20, 0.42, 68% |
| `uneven` | outside | 0.10, 0.26, 56% | 0.10, 0.39, 69% | 0.10, 0.33, 64% | 0.10, 0.27, 58% |
| `uneven` | inside | 0.13, 0.40, 73% | 0.19, 0.67, 89% | 0.13, 0.33, 66% | 0.11, 0.36, 72% |
| `core` | outside | 0.26, 0.55, 79% | 0.23, 0.67, 82% | 0.29, 0.58, 84% | 0.30, 0.66, 85% |
| `core` | inside | 0.29, 0.56, 81% | 0.34, 0.74, 90% | 0.34, 0.64, 82% | 0.30, 0.59, 84% |
| `shared` | outside | 0.40, 0.79, 87% | 0.42, 0.82, 94% | 0.88, 0.94, 94% | 0.58, 0.95, 96% |
| `shared` | inside | 0.51, 0.83, 94% | 0.55, 0.89, 93% | 0.85, 0.99, 95% | 0.92, 0.98, 98% |

### No useful method is strict for every copy

Call a method *strict* if adding a record whose (test, score) pairs all stand in the run never lowers its width W.
A result is a function of the record set. So for a strict method W(R) ≥ W(S) for every subset S of R that has all
of R's pairs: add the other records to S one by one.

1. **Clones in other branches.** Let R be a deterministic run without effects, in which each of n shards ran on two
   workers in random branches out of G. Its estimate has an error of order 1/√n. Let S keep each shard above the
   mean in the later of its two branches, and each other shard in the earlier. The branches' means in S then differ
   by a constant times the standard deviation of a shard's mean, whatever n is. Those are the means of a run with
   branch effects of that size, whose width cannot fall below a constant with G fixed. So W(R) does not shrink
   with n. Nothing else can tell the cases apart: R is the same set of records as S plus its clones.
2. **Mixtures on shared tests.** Once each pass/fail test that can vary has both scores, every further worker's pairs
   all stand in the run. A strict method then never gains from another replicate.

`experiments/clone_placements.py` builds the S of the first case. Widths over the floor, median of 5 runs:

| Workers | 64 | 640 | 6,400 | 40,000 |
|---|--:|--:|--:|--:|
| R, by today's method | 1.79 | 1.53 | 1.35 | 1.17 |
| S, and so R under a strict rule | 1.74 | 3.98 | 12.6 | 30.7 |

The aim is therefore: strict where an order that does not look at the scores separates the copies from the
originals, and unchanged coverage elsewhere.

### First design: readings of cells

Rejected on paper:

- **Removing equal (test, score) pairs, or identical records, from the estimate.** Twenty workers with 10
  tests at a rate of 0.99 mostly tie, and the few that fail would dominate.
- **Attributing a score to its smallest branch.** Exact for one large retry fork, but clones that are each
  a branch take the scores from the real forks. On shared tests, ties by chance give one branch most of
  the weight.
- **Attributing it to the branch that deviates most.** About 0.7 times the width for copies inside other
  branches, because each branch's mean is diluted and its weight is not raised.
- **Full weight in every holder.** A merged record has weight 1, and a deterministic Zipf run multiplies
  its variance by the number of holders.
- **Removing redundant records before the fit.** A record with a noisy shared core is never wholly redundant.
- **Finding a superset of each record.** It would find partial copies on shared tests, but needs pairs of
  records across partitions.

Built, in this order. The figures are median widths in 20 runs, with copies over without:

| Step | Case | Before | After |
|---|---|--:|--:|
| Readings by size, which drop only cells at the test's mean | Clones in a retry fork, or each as a branch | 0.31 | 1.00 |
| Inner forks as a factor | A merged record without a lineage | 0.31 | 1.00 |
| A tie of two or three branches is private to each | Clones inside other branches | 0.35 | 1.03 |
| A merged branch is ranked with its parts | A merged record inside a branch, shared core | 0.51 | 1.25 |
| Fingerprints of records | Clones as branches, all tests shared | 0.69 | 1.00 |
| Dividing by the share that foreign copies cancel | Clones inside other branches (300 and 400 runs) | 0.99 | 1.04 |

The first three were built together, and each row shows the case that needs the step.

Wrong guesses:

- The third step first applied to every tie. Two seeds of 10 shards then went from 1.12 to 1.73 times the
  true width, and their comparison from 1.29 to 2.06. Subtracting the doubled noise recovered only half
  (1.41 and 1.62), and let copies narrow a run with a shared core to 0.92. A branch that differs from so
  few holders on any test ties by chance; excluding such branches restored 1.12 and 1.29.
- The property test found widths of 0.995: copies counted as evidence against rare failing forks.
- A merged record's remainder was dropped as "mostly copies", although it had tests of its own.

What it costs: deterministic scores on overlapping tests look like copies. Eight branches on Zipf tests go
from 1.21 to 1.34 times the true width, and six branches with nested subsets of the same tests from 1.04
to 2.82. Of the 43 calibration scenarios, none changed by more than 0.03.

The rules for strays stay. None of the new rules says what a fork with 2% of the scores means, and without
them it gives 12 times the width. The method grew by about 475 lines.

### Second design: runs without the copies

The first design dropped cells of branches, so it could not see a copy inside a branch or a part of a noisy
record. Now an order omits whole records, and what remains is fitted as a run of its own, with its own trunk. If
the order puts the copies last, that is the original run, so the rule holds by construction. This replaced the
readings of cells, the masks of clones, the merging of identical branches and the inner forks.

Lowest and median width with copies over that without, in 400 runs:

| Run and copies | First design | Second design |
|---|---|---|
| `private`, partial, inside | 0.62, 1.04 | 0.89, 1.00 |
| `uneven`, merged, inside | 0.60, 1.05 | 0.96, 1.00 |
| `core`, whole, outside | 0.89, 1.02 | 1.00, 1.00 |
| `core`, partial, inside | 0.62, 1.03 | 1.00, 1.00 |
| `shared`, partial, outside | 0.53, 0.83 | 1.00, 1.04 |
| `shared`, partial, inside | 0.55, 0.89 | 1.00, 1.03 |
| `shared`, whole, inside | 0.61, 0.86 | 0.70, 1.01 |
| `private`, whole, inside | 0.38, 1.04 | 0.54, 1.15 |
| `uneven`, scattered, inside | 0.43, 0.95 | 0.43, 0.95 |
| `uneven`, scattered, outside | 0.99, 1.04 | 0.86, 1.00 |

The last row is worse: a branch of one worker and a scattered copy that is its own branch have the same size.
On 300 random designs, partial, merged and scattered copies narrowed 27% to 38% of the runs by over 2% in the first
design. On 400 others, on which nothing was tuned, they narrow 1% to 9% in the second.

Runs without copies, as the median width over the true one in 150 runs of pass/fail scores:

| Run | First design | Second design |
|---|--:|--:|
| Deterministic, Zipf | 1.34 | 1.20 |
| Deterministic, drawn from a pool with 2 holders for each test | 1.53 | 1.09 |
| The same with 16 holders | 1.04 | 1.42 |
| Deterministic, 8 branches on the same shards, each with two forks | 1.06 | 3.31 |
| Noisy, records of unequal size, 50 holders | 1.02 | 1.14 |
| 12 shared tests at a rate of 0.95 | 2.11 | 1.77 |

The fourth run is one branch and seven copies of it, so the rule demands that width. On 120 fresh random designs
the lowest coverage (92.5% of 200) and the median width (1.59) did not change; the bounds had been set before.

Each condition in `copy_readings.py` answers a failure:

| Without it | Effect |
|---|---|
| Ties are private to each holder only in branches with a wholly tied record | The 1.53 above |
| Clones need the variance of 8 coins | Workers that pass everything are clones, and the last run above is 4.07 wide |
| A record of twice any other's size may have new tests | One original that equals the merged record's core is omitted, the merged record stays, and the width is 2.4 times |
| The whole run stays a reading unless its ties are explained | A clone of every record lets an order omit a real branch (lowest ratio 0.26 for 0.62 in 150 runs). A noisy branch that ties by chance loses its effect |
| Small runs have no minimum share | One copy of three scores as a new branch gave 0.955 |

**Built and rejected: a reading that looks at the scores.** It left each clone in the branch whose deviation its
own deviation confirms, by three steps of an ascent on the sum of squares. For clones inside other branches the lowest
ratios in four designs were 0.73 to 0.92, and with nine starts and two objectives 0.83 to 0.93; 3% to 15% of the runs
were still narrower. It was not strict, and it made the run R above 2.1, 4.4 and 13 times as wide as the floor at 64, 640 and
6,400 workers. Coverage is already 95% to 99% without it.

Wrong guesses:

- That the readings alone suffice. See the fourth condition.
- That clones could be judged by the run's median variance, which is simpler. A run at a rate of 0.97 then had a
  reading of very few workers, and copies narrowed it to 0.19.
- That the method would be much shorter. The root's statistics had 1,348 lines in 0.2.0 and 1,777 with the first design. They
  now have 1,783, of which missing scores take 126 and the detection of retries 53.

## Retries

Coverage in percent and mean width, for 500 tests and at most 4 attempts, in 600 runs:

| Attempts | All repeats | The first k |
|---|---|---|
| Until a pass | 0, 0.078 | 94.7, 0.088 |
| Three more after a failure | 0, 0.079 | 94.7, 0.088 |
| Until a pass, on a tenth of the tests | 90.8, 0.067 | 96.2, 0.088 |
| Best of three | 96.0, 0.075 | 96.3, 0.074 |
| 4, but 3 on 1% of the tests | 95.5, 0.066 | 95.3, 0.068 |

Rejected on paper: k for each record, which is biased if a record has few tests; recognizing "until a pass"
by its pattern, which misses other rules; and a Hausman test of the first attempt against the mean, which
lets a bias of nearly two standard errors through. The index now stores every repeat, since k is known only
at the reduce. For 4 pass/fail repeats that is smaller: 195 MB for 226 MB.

A gate's property test then failed: hiding a few repeats lowered k, and the noise of the first attempts
raised a bound. `present_mean` is therefore over all repeats. A comparison's difference still moves by
that noise when k falls.

### Retries in separate records

Records have no order, but under any rule that retries only failures, the first attempt is the lowest. So it is
enough to detect the rule. A retried test never passes all of its attempts, and by Jensen's inequality at least pⁿ
of sound tests do. A second term counts the failures that are missing among the tests with one attempt; without it, 100
tests were detected in 62% of the runs and 50 tests never. Each retry then becomes a copy of the first attempt, and the
readings omit it.

Bias and coverage in 200 runs with a true rate of 0.40. The bound of 92% was set before:

| Run | Before | After | Detected |
|---|---|---|--:|
| Until a pass, 500 tests, new or same worker IDs, or one record for each attempt | 0.111, 0% | 0.001, 95% | 100% |
| The same in a retry fork | 0.101, 9% | 0.001, 99% | 100% |
| Three more attempts after a failure | 0.109, 0.5% | 0.001, 95% | 100% |
| On half of the tests | 0.053, 32% | −0.002, 92% | 98% |
| On a tenth | 0.008, 96.5% | 0.008, 96.5% | 0% |
| 100 tests | 0.108, 31% | −0.003, 96% | 100% |
| 30 tests | 0.104, 81% | 0.008, 98.5% | 90% |
| With one more attempt on 5% of the tests | 0.104, 0% | −0.010, 89.5% | 100% |
| Three designs whose attempts do not depend on the scores | Unchanged | 96.5% to 98.5% | 0% |

The last design but one misses the bound: a pass and a later failure are the same set as a failure and its retry.
Graded scores have no such signature without the threshold that the harness used.

A first version took each test's lowest score within a reading. A reading that kept the passing retry then moved by 0.12.

## The unseen zero

Gaffke's lower bound needs only scores that are not negative. With 1% zeros among scores near 1, coverage
went from 37.8% to 100% for 50 tests and from 85.8% to 99.5% for 200; in a comparison from 43.5% and 86.7%
to 100%. It is a minimum for the margin and does not replace Student's, because that would let the data
narrow the interval of two positive rewards.

## Workers without a lineage

Coverage in percent of the interval that a gate uses, before and after, by the latent standard deviation
of the effects, in 600 runs:

| Run | 0 | 0.1 | 0.2 | 0.4 |
|---|---|---|---|---|
| 40 shards of 50 tests | 97.0, 97.0 | 93.0, 94.8 | 81.7, 95.0 | 60.5, 95.3 |
| 4 shards of 50 tests | 94.8, 95.2 | 92.2, 93.3 | 80.7, 86.5 | 60.8, 88.3 |

| Comparison | 0 | 0.03 | 0.06 | 0.15 |
|---|---|---|---|---|
| 2 seeds of 500 tests | 99.8, 97.5 | 100, 93.7 | 99.7, 87.7 | 99.3, 90.3 |
| 5 seeds | 98.8, 97.0 | 98.8, 95.2 | 98.0, 94.3 | 97.0, 97.0 |

Two seeds lost coverage. It was the price of their power, which went from 12% to about 88%: one degree of
freedom cannot bound an effect without a margin of 12.7 standard errors.

No interval has both. Let the seeds' mean and their spread be independent normals with a standard deviation of ρ ≥ 1. An
interval that has the margin a whenever the spread is below c misses about 0.27 c / a of the runs at the worst ρ. For
5% and a = 1.96, c is 0.36, so it would be narrow in only 28% of the runs without effects. `interval` therefore keeps
its test at 5%, and only a gate's interval moves. Rules for it in this normal model, for a comparison of two seeds each:

| Each run's term counts | Worst coverage | Power | Sound runs that warn |
|---|--:|--:|--:|
| At a level of 5% | 85.7 | 89 | 10 |
| 10% | 88.9 | 80 | 19 |
| 20% | 92.7 | 63 | 36 |
| 33% | 95.5 | 44 | 56 |
| Always | 99.4 | 10 | 98 |
| Always, times the squared ratio of its variance to the limit at 5% | 95.8 | 54 | 72 |

The last rule gains little, and a version of it covered 90.7% for one run of two seeds. The level is now 1 / (ν + 2), halved for
each run of a comparison, and at least 5%. The worst coverage of a gate's interval over four sizes of effect, in 600 runs each:

| Run | Before | After | Sound runs that warn |
|---|--:|--:|--:|
| Two seeds | 86.7 | 93.0 | 27 |
| A comparison of two seeds | 90.2 | 94.2 | 22 |
| Two shards | 76.7 | 88.7 | 34 |
| Four shards | 88.0 | 92.2 | 19 |
| 40 shards | 92.8 | 92.8 | 5 |

Two shards miss the bound of 92% that was set before. A gate's power with two seeds fell from 90% to 70%, which is
below the 82% of one seed, whose effect no interval covers. `branch_depth=0` restores it.

## Branch sizes

With sizes that rise with the effect, 8, 20 and 60 branches cover 86%, 47% and 4%. The warning appears in
69%, 100% and 100% of those runs, and in 0.8%, 0.8% and 2.7% of runs whose sizes are uneven at random.
It cannot see a selection below the top-level branches.

## Speed

The first design's readings needed no further round, and no further pass unless a branch may be a copy. The pass that hashed
every cell now ends at a branch's first private test. A first version scanned all cells of a Zipf run for
ties (39 ms for 6.5), and built the inner forks before it knew whether a sample needs them (about 15 ms).

CPU milliseconds to reduce an index of 40,000 workers with 200 scores, on a loaded machine. Separate
processes differed by 20% between equal runs, so the first four rows alternate both versions in one process:

| Run | Before | After | Method |
|---|--:|--:|---|
| 90% shared, 16 branches | 59.6 | 60.7 | Median of 60 |
| The same, graded | 97.8 | 101.8 | Median of 60 |
| Flat lineage | 112.8 | 115.4 | Median of 60 |
| Zipf | 165.3 | 171.5 | Median of 60 |
| 4 branches | 56 | 55 | Best of 45 |
| 8 million distinct tests | 210 | 189 | Best of 45 |
| 4 repeats, with pass@k in a kernel | 381 | 294 | Best of 45 |

In the first row, the hash pass saves 2.1 ms and `build_cells`, which can now average repeats, costs 2.0 more.

The second design adds two queries to every run with shared tests. One repeats the fit's first and is cached, and the
other stops at each record's first private test (1 ms). It dropped the hashes of cells and the scan for ties. For 40,000
workers the reduce went from 30.3 to 30.8 ms with a shared core, and from 222 to 187 ms on Zipf tests (best of 5, one process
each, on a loaded machine). Runs with possible copies are slower. For 10,000 workers, under a load that moved times by 40%:

| Run | Queries before | Queries after | ms before | ms after |
|---|--:|--:|--:|--:|
| Shared core | 2 | 4 | 9 to 14 | 12 to 19 |
| With 5% clones in a retry fork | 2 | 8 | 17 | 46 to 56 |
| All tests shared, deterministic | 59 | 71 | 26 to 29 | 44 to 83 |
| Deterministic pool, 16 branches | 31 | 33 | 142 | 224 |
| Deterministic pool, flat | 31 | 45 | 201 | 513 |
| Deterministic Zipf, flat | 7 | 15 | 107 | 198 |

Rounding the sizes of large runs to powers of 2 took the two pools from 45 and 70 queries to these.
