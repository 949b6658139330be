# Copies, retries and undeclared workers in per-test scores

## Problem

An audit found four wrong answers under default settings: copies narrowed the interval, retries until a
pass biased the estimate, partial credit near the maximum undercovered, and workers without a lineage
hid their effects. A fifth input, good parents that are forked more, gave a biased estimate in silence.

## Copies

The jackknife deletes a branch, which changes nothing if its scores also stand elsewhere. Each cell has
the lowest and the median width with copies over that without, and the coverage with them, in 400 runs of
`calibration.score_copies` under `forkline-scores/1`. docs/scores.md has the same table for the new method.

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

**The rule cannot hold for every input.** A result is a function of the record set, so it cannot know
which of two equal scores came first. With pass/fail scores and many holders, nearly every honest
replicate consists of scores that the run already has. A strict rule would forbid replicates to narrow
anything. The aim became: exact where the records identify the copy, and unchanged coverage elsewhere.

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

Two seeds lose coverage. It is the price of their power, which went from 12% to about 88%: one degree of
freedom cannot bound an effect without a margin of 12.7 standard errors. A test at 20% would cover about
91% with four shards, by calculation, but would warn on a fifth of all sound runs.

## Branch sizes

With sizes that rise with the effect, 8, 20 and 60 branches cover 86%, 47% and 4%. The warning appears in
69%, 100% and 100% of those runs, and in 0.8%, 0.8% and 2.7% of runs whose sizes are uneven at random.
It cannot see a selection below the top-level branches.

## Speed

The readings need no further round, and no further pass unless a branch may be a copy. The pass that hashed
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
