# Comparisons from summaries

## Problem

A comparison of two realistic runs of 40,000 workers took 5.4 s of CPU if no reducer held the baseline, and 1.6 s if both runs were pooled. Its queries joined the
two indexes, so the only storable form of a baseline was its index with the kept tables, 676 MiB ([gate-latency.md](gate-latency.md)).

## What a paired fit reads

A group's sum is Σ s (d + e) over its cells. Here s is the cell's share of its test, e its distance from the run's own mean on that test, and d the test's difference.
Only d depends on the other run, and d is a number for each test. So a run's side is a sparse matrix of tests by groups, with s and e in each cell.

| Option | Outcome |
|---|---|
| Each run's own variance terms, added to the paired tests' term | Not built. For private tests a fork's effect is in d and not in e. The own variance then has the unpaired noise of the tests, which hides effects that matter to a difference |
| Contrasts within shared tests, summed by group and slice, and an owner for each private test | Not built. It is the smallest form. But sums by group cannot drop the tests that the other run lacks, need a pass for each tag at the seal, and change the variance estimator |
| **The matrices, sorted by test** | Chosen. Any subset, slice or weighting is a list of rows, and the terms stay the same |

Three parts of the method did not fit, and changed:

- **Lineages** would be 2.2 million cells for each metric. The multipliers for equal siblings within a branch now come from the run's own fit, and scale the shares of the
  branch's cells. What they change within a cell is one offset for each branch. That was wrong for subsets of the tests; see [below](#siblings-on-the-compared-tests).
- **Workers without a lineage** are branches, so their matrix would be the whole index. Above a million scores, over 1,024 groups of similar size merge into 1,024.
- **A slice's `has_informative_branch_size`** took up to four fits of the single runs. It now tests the branches in the paired sums.

## Coverage

The bounds of 40 paired designs of the calibration equal the earlier ones within 1e-7. The realistic interval moved from 0.01634 to 0.04802, to 0.01636 to 0.04801.

Eleven further designs reach the changed steps. Each has 300 pairs of runs with equal means and the same seeds before and after (200 for shared tests in selected forks).

| Designs | Worse bound misses, before and after | Width, after over before |
|---|--:|--:|
| Subforks sized by score: private, shared or random tests, or a baseline that lacks a third | 1.3% to 3.3%, 1.3% to 3.3% | 1.00 |
| Uneven subforks with effects | 0.7% to 1.3%, the same | 1.00 |
| Six prompts with effects across uneven branches | 0.7% to 2.0%, 0.7% to 2.7% | 0.96 to 1.00 |

The prompts' cells have approximate shares, unless their groups are unions of branches: a cell's slots, times its group's mean ratio of cells to scores.

## Siblings on the compared tests

The multipliers and offsets of all of a run's tests served every sample. The coverage designs above missed the error, because their forks had one effect on all tests.
With second-level forks that were sized by their score on one domain, a gate on that domain passed 16 of 41 runs with a true difference of 0, and 9 of 46 slices had a false verdict.

| Option | Outcome |
|---|---|
| A matrix of tests by lineages, equalized on each sample | Exact. Chosen for runs of up to a million scores. A realistic pair takes 2.4 to 2.9 s this way, so larger runs build it only from the index, for samples that have no correction |
| A weighted distance in each branch's cell | Not built. It suits any subset, but keeps the multipliers of all tests, and so misses forks whose further workers run only one domain |
| For each slice, offsets to the run's own exact means | It added the unpaired noise of the tests, because a slice's multipliers differ from the run's. Realistic slices were up to 3 times as wide, and 1 of 32 decided |
| The same, with shares from each slice's multipliers, averaged over a cell's records | As wide. A lineage whose private test is null has a multiplier in the hundreds, and counted in that test's cell |
| **The same, averaged by the records' weights in the cell** | Chosen for larger runs. The bounds of the 32 realistic slices are within 0.0011 of the exact ones, and 7 decide. The 11 that decided before relied on the error |

The gate now passes 0 of 46 such runs, and none of 42 slices has a false verdict. The comparison of two realistic summaries takes as long as before, 0.2 s.
**Building one rose from 0.14 to 0.52 s**, and its file from 12 to 14 MB, because the slices of the reported scores and of both imputed variants each take a pass over the scores.
[Later work](cheaper-decisions.md) removed a fifth of that time. The table below predates both. The imputed variants matter only for slices that decide, so computing them on demand would save over half of the increase, but a stored baseline has no index for it.

### Siblings that only look even

A fit had the factor of the lineages only if the forks were uneven on the whole run, by a count in which a worker's records on the same tests counted once. Two designs escaped that.
The shares are of 200 to 300 gates at the true score, which should pass at most 2.5%.

| Design | False passes before | After |
|---|--:|--:|
| Good second-level forks get three workers and others one, all with a declared `trial`. Those of a lineage had become one worker | 59% | 0%: all are refused |
| Second-level forks have equal budgets, and spend more on the domain where they do well. The gate is on one domain | 11% | 0% |
| The same with 20 top-level forks and `allow_informative_branch_size` | 12% | 1.3% |

Each trial now counts, and forks whose sets of tests differ always have the factor. A fit ignores it if its own sample is even, so whole runs change only where nulls make them uneven.
Random slices of even forks are uneven by chance: those of 800, 200 and 53 tests in 16 forks became 2%, 5% and 11% wider. Workers without a lineage are still judged on the whole run.
With 40,000 workers in 8,000 even lineages, the 32 slices became 11% wider in an explanation and 4% in a comparison, with the same verdicts. That run's summary rose from 0.09 to about 0.3 s.

### Equal attempts with unequal weights

The guess that whole runs would not change was wrong. A fit judges evenness by weight, and a shared test's weight is divided among its workers.
In 32 subforks with equal attempts, 500 workers shared one suite and 20 had private tests with lower scores. Their forks weighed more, so a gate refused a run that must fail.

Forks with equal attempts on the whole run now keep the factor, but only slices, weighted tests and comparisons that lack some of the run's tests use it.
That run fails again. The designs above pass in 0% to 0.9% of 66 to 200 runs, or are refused.

| Summary of 40,000 workers in 8,000 even lineages | CPU time, median of four |
|---|--:|
| Without the factor | 0.08 s |
| With it on every sample | 0.38 s |
| **With it on slices only** | 0.25 s |

The rest is the slices' corrections. Without them, a large comparison would either list slices that are not equalized, or need the indexes, which takes over 2 s.
A slice that would be refused for its weights [counts its attempts](bugs/size-warning-for-ties-and-slices.md) first.

## Speed

CPU time on a shared 32-core Xeon VM at a load of 30 to 60, where repeats differed by up to a quarter. Both runs are realistic, with 40,000 workers.
A summary has 2.1 million cells in five matrices, and a comparison visits about 9 million. At 3 ns a visit and 10 ns to build a cell, the roofline is about 0.05 s,
beside 0.06 s of Python for 59 fits.

| Step | Candidate's summary | Comparison | Its own gain |
|---|--:|--:|---|
| The indexes, both pooled | | 1,080 ms | |
| Matrices | 320 ms | 275 ms | |
| The summary takes the seal's fits; metrics with equal nulls share their multipliers | 175 ms | | 100 and 40 ms, by the profile |
| The sums prefetch their rows, and keep factors in registers | | 165 ms | The kernel fell from 124 to 66 ms |
| The transposition prefetches, and reads no cell unless groups merge | 135 ms | | The kernel fell from 106 to 43 ms |

Loading the baseline takes 45 ms: 12 MB expand to 23 MiB. Encoding takes 120 ms, two seconds later. A single-task pair takes 15, 70 and 3 ms, and only its headline 4 ms.
The root starts the candidate's summary at the seal, so it runs while the gate's command starts.

## Storage

| Question | Choice | Why |
|---|---|---|
| Who writes the file | The archiver, and the replica process only tracks it | 12 MB through the replica's event loop would delay acknowledgements |
| What makes it stale | A hash of the package's source | A version number would rely on someone raising it |
| Which seals prepare one | From 5,000 records or half a million scores | At first every run of 16,384 scores did. Small runs then took 0.3 of a core in the main job |
| Paths that need both runs' records | The comparison is repeated on the indexes | They are rare, and the formulas are the same code |

## What failed, and what remains

- Merging groups in the order of their numbers made intervals up to 1.4 times as wide. The two runs merged equal shards differently, so both terms counted their effects. A hash of the group's tests now decides.
- The key encoded the options as a struct, which omits a field only if it is the default *object*. A ranking so missed every prepared summary, and no test noticed, because a miss changes no bit.
- A replaced file kept the run that its damaged predecessor had named, and was deleted with that run.
- Sorting the rows by cluster and ID cut a comparison of 750,000 private tests from 3.0 to 1.7 s, but its summary rose from 1.5 to 2.2 s, and the realistic shape gained nothing. It was dropped.
- Such a run's summary has 400 MiB, and 62 MB when stored. Building, loading and comparing took 1.5, 0.3 and 3.0 s in one process. Arrays of shares and distances that are constant for private tests could be omitted.
- Workers without a lineage need five passes over all scores, 1.4 s.
- `pooling/` grew by about 1,300 lines. The paired branches that the single-run path lost were short, and its kernels read cells by group, so the matrices need their own.
- A third of the command's 0.4 s is Pydantic, which Typer imports to convert options. Avoiding it needs a second parser, which was not built.

## A baseline that has just been sealed

A summary's file is written 2 s after it is built, so that the run's own gate ends first. A comparison on another reducer found no file in that time, and built the index and the summary again.
That happens whenever two runs are sealed and then compared, and the baseline is the later one. The run's root is now asked first, and encodes the summary that it is building or has yet to store.
For two runs of 40,000 workers with 200 tests, such a comparison took 2.2 and 2.8 s before, and 0.38 s afterwards, on a shared machine.
