# Cheaper results

## Problem

With [kept sums](kept-sums.md), a result of the benchmark's `realistic` shape (40,000 workers, 200 tests, 3 metrics, 8,000 lineages) still took about 0.5 s of CPU
after 300 new records, and its tables 420 to 660 MiB. Dashboards need all reads of a run in about 0.15 s. The targets were 0.1 s for a result, 0.02 s for a further metric
or slice, 0.15 s for an explanation, 0.6 s for a first result, 150 MiB of tables, 0.05 s for `single-task` and 10 ms for a small run.
**Only the tables meet theirs, and a further metric about does.**

## Results

These are milliseconds of CPU from `python -m experiments.dashboard_reads`, before and after. Both versions shared one core of a 32-core Xeon VM at the same time,
at a load average of about 50. [Performance](../docs/performance.md#roofline) has today's figures.

| Workers | Run | First result | Result | Metric | Slice | Explanation | Tables, MiB |
|--:|---|--:|--:|--:|--:|--:|--:|
| 40,000 | Realistic | 1,604, 1,025 | 582, 352 | 88, 21 | 126, 112 | 432, 206 | 422, 69 |
| 40,000 | Realistic, declared | 2,293, 1,263 | 558, 412 | 80, 27 | 108, 118 | 395, 211 | 656, 143 |
| 40,000 | Single-task | 537, 201 | 320, 108 | 13, 11 | 55, 28 | 111, 66 | 39, 27 |
| 40,000 | Single-task, declared | 747, 517 | 294, 185 | 15, 11 | 36, 25 | 82, 78 | 122, 68 |
| 200 | Realistic | | 39, 36 | 6, 5 | 22, 18 | 64, 55 | 4, 2 |
| 200 | Single-task | | 36, 25 | 3, 3 | 21, 11 | 50, 43 | |

With 1,000,000 workers of 20 tests in 16 forks, a first result, a later one and an explanation take 2.2, 1.4 and 2.3 s, against 3.2, 3.0 and 4.1 s in 0.4.0.
Without lineages they take 2.9, 2.5 and 5.4 s against 3.3, 3.3 and 6.2 s. As means they take 2.4, 2.3 and 2.7 s against 2.2, 2.2 and 2.3 s.

Each change's own gain is the time of its queries or lines in profiles before and after it, on the undeclared realistic result unless stated. The load varied from 20 to 60.

| Change | Gain |
|---|---|
| No cells by lineage or by prompt and branch. One pass over the log sums every factor, and all slices of a tag. A prompt's noise comes from its cells by test | Factors and their ranges: 150 to 99 ms. Tables: 420 to 65 MiB. All slices: 129 to 51 ms |
| One query for all pass@k, and one fit for each bound in place of three | About 85 to 25 ms |
| No joint weights where the Cauchy-Schwarz inequality shows that a factor and a tag cross | 18 ms |
| Influential records from that pass, without an estimate that has 40,000 branches | Explanation: about 115 to 26 ms |
| A null counts in a record's weight for `worker_layout`, so no score is read | Further metric: 32 to 5 ms |
| The pass is cached for fits that differ only in their tags or detail | Further metric: 20 to 1 ms |
| A large run without a unanimous test or a clone is not searched for ties | 12 ms |
| Records of one test each are all first attempts. Those with a null had made a further hypothesis | Single-task: about 60 ms |
| Branches without a common test are not searched for hidden forks | Single-task: 11 ms |
| Narrow summaries by row, to which a snapshot only appends | 9 ms. Single-task, declared: about 30 ms |
| Metrics with equal attempts and nulls share their test counts and their missing share | Single-task, declared: about 45 ms. Declared realistic tables: 162 to 140 MiB |
| Cell tables add common tests directly from the log | A table's first build: about 65 to 28 ms |

## What changed in results

- **Noise of prompts.** It divides a test among the groups by their slots, and ignores that branches count equally. On 600 random designs with uneven branches, prompts that
  follow them and nulls, widths were 0.99 to 1.08 times the earlier ones, with a median of 1.000 and the same coverage.
- **pass@k with missing scores.** The lower bound is that of nulls as failures, and the upper one that of nulls as passes. The hull of all six bounds had included
  the upper bound of a rate that the failures had made 0, which allows for an unseen prompt: 0.60 where it is now 0.07.
- **Influential records** count the tied executions of a worker as one attempt.

The coverage and width of 32 scored scenarios (300 trials, a new seed), of the copies' calibration and of 24 designs with skewed forks were equal before and after.

## Options that lost

| Option | Why |
|---|---|
| Each record's plain mean, which needs no pass | Shared tests are 90% of a record and 1% of the estimate, so inherited scores would dilute a fork's effect tenfold. Lowering a score could raise a bound |
| Omitting tests whose scores have under 1/32 of the mean weight | If only the best fork runs further tests, its siblings would have no score left, and the safeguard for forks that were sized by score would be off |
| Kept sums by record over the tests of most workers, with equal weights | Not built. It would save about 15% of a result, and nothing of a slice, for a second weighting and 80 lines |
| Weights that are rounded to powers of two, so that sums by record can be kept | At each read about a fifth of the records would hold a test whose weight has moved |
| One noise term for all factors, from the records | It is too large where prompts cross the tests, which narrows the interval |
| An estimate that ignores branches, so that weights factorize | It changes the estimand's efficiency and what a copy can do |
| Comparing carried records in blocks of eight, with one load for both bounds | Built and removed: 6 ms less for pairs, and no gain for 40,000 records on the same tests |
| Prefetching 8 records ahead in place of 3 | No gain |
| Calling kernels without Numba's dispatch | 1 ms of a small result |

## Wrong guesses

- *The pass over the log takes 5 ms.* It takes 9 ms for pass/fail scores and 15 ms for floats, whose 67 MB the memory limits, and 6 to 9 ms for one slice, which still visits every record.
  So it gains mostly memory, and a realistic slice is no faster.
- *Its first version cost nothing elsewhere.* Slices of 40,000 workers without a lineage took twice as long, until branches of one record skipped their cells.
  With 800,000 private tests, a result is about as slow as before.
- *The package would shrink.* It grew by about 750 lines. Every safeguard that we examined has a design that needs it.

## What remains

The five passes are a quarter of a realistic result, and no other kernel has a tenth. A third is the summaries of the two other metrics, which every
result and slice has; a request for one metric alone would avoid that. A small result makes 20,000 Python calls, none of which has 5% of its time.
Undeclared records on the same tests cost 0.1 s for each metric, in the search for carried scores.
