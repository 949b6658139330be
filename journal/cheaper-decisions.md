# Cheaper decisions

## Problem

The main job's `realistic` shape (40,000 workers, 200 tests, 3 metrics, 8,000 lineages) decided in 2.0 to 2.4 s, and its reads exceeded the reducers' capacity.
After [cheaper results](cheaper-results.md), a decision took about 1.1 s of CPU in the method: the seal's result, the [summary](run-summaries.md) and the comparison.
A dashboard's four reads of one record set took 0.6 s, or 0.75 s with declarations. Reads within 0.5 s need about 0.2 s. No bit of a result was to change.

**That target is missed.** The summary and indexing became a fifth cheaper, declared results about a seventh, and undeclared reads hardly at all.

## Results

These are milliseconds of CPU, before and after, as medians of nine rounds of 1,500 new records. Both versions alternated on one core of a 32-core Xeon VM at a load
average of 35 to 45, where repeats differ by a tenth. The later version also has the paired pass@k, which adds about 20 ms to a declared comparison.

| Run | Result | Other metric | Slice | Explanation | Summary | Comparison |
|---|--:|--:|--:|--:|--:|--:|
| Undeclared | 326, 315 | 23, 17 | 79, 84 | 155, 148 | 467, 373 | 288, 285 |
| Declared | 432, 384 | 29, 37 | 102, 95 | 176, 154 | 512, 399 | 264, 292 |
| Declared, two thirds reported | 396, 328 | 26, 35 | 106, 78 | 146, 132 | | |

Each change's own gain is the time of its queries or lines before and after it.

| Change | Gain |
|---|---|
| A summary's 99 queries for corrections share one selection of tests, which each had built again | Summary: about 50 ms |
| The pass for all slices takes the records by lineage, and distributes their common tests to the slices once for each lineage. Its answer lost a duplicate row | Summary: 143 to 97 ms. Explanation: 47 to 35 ms |
| Multipliers are averaged in contiguous sums while records have the same common tests | Summary: 98 to 67 ms |
| One transposition gives the sibling shares of all tags | Summary: 113 to 77 ms |
| Placeholders, and records whose attempts tie differently, take the vector path | Declared, two thirds reported: the passes of a result 80 to 56 ms, and of a slice 51 to 29 ms |
| The headline's fit also gives its summary when another metric is read | Other metric: 6 ms |
| The missing share is measured on the headline's tables | Declared result: about 12 ms, which move to the first read of another metric |
| Records on the same list of tests are compared without a scatter | Undeclared result: 14 to 8 ms |
| Only the candidates for influential records are weighed | Explanation: 25 to 14 ms |
| Indexing has no unpredictable branch for records with one attempt for each test | 41 to 34 µs a record |

The averages of multipliers had added runs of common tests first, and those runs depend on the order of arrival. They now add in the order of the records.
No case of a changed bit was found, because the averages are rounded to 24 bits afterwards.

## Workers without a lineage

Each such worker is a branch, so its cells are read from the index. These runs have the same records without their lineages, and 300 new ones in each round.

| | Result | Slice | Explanation | Summary |
|---|--:|--:|--:|--:|
| Before, after | 634, 496 | 195, 134 | 1,787, 839 | About 500 in both |

| Change | Gain |
|---|---|
| A test's mean adds in contiguous sums while records have the same common tests | Result: 226 to 128 ms for the means |
| A slice copies its cells without reading the other scores | Slice: 91 to 47 ms for the copies and the means |
| An explanation fits its slices in batches of a million cells. The copies of all 32 had exceeded the cache, so each round made them again | Explanation: about 600 ms |
| The hash of `find_first_rows` had started from the first column, which that column then cancelled. Rows that differed only there collided | Summary: 80 ms. The time was quadratic in the number of groups |

## Private tests

A gate on two cold runs of 800,000 private tests took 11.6 s of CPU, without indexing. With 2% nulls, the common tests lack just over the 2% that a
[correction](run-summaries.md#siblings-on-the-compared-tests) tolerates. So both summaries were built, and then all matrices again from the indexes.

A private test has one cell whatever the factor. A run whose lineages have at most four cells for each test therefore now stores their exact matrix, as small runs do.
This is the one change of bits: it replaces an approximation, and moved a bound from −0.04970 to −0.04974.

| Step | Before | Exact matrix | And joint weights in a hash table, without a sort |
|---|--:|--:|--:|
| Two results | 2.3 s | 2.4 s | |
| Two summaries | 4.1 s | 2.4 s | |
| Comparison | 5.2 s | 2.8 s | 2.3 s |

Such a summary grew from 408 to 526 MiB, so it needs a memory budget of over 4.1 GiB. With less, the comparison reads the indexes.

## Beside DuckDB

`python -m experiments.duckdb_group_by 40000`, with DuckDB 2.0.1, in milliseconds of wall time. The two trials had load averages of 15 and 28. Forkline uses one thread.

| 8.4 million scores | DuckDB, one thread | DuckDB, four threads | Forkline, cold | Forkline, after 300 new records |
|---|--:|--:|--:|--:|
| Mean of a pass/fail metric | 207, 139 | 69, 87 | 179, 109 | 23, 14 |
| Mean of costs | 210, 134 | 90, 65 | 162, 121 | 22, 15 |
| A whole result, for each of its three metrics | | | 310, 202 | 103, 72 |

With kept sums the same aggregate is three to six times as fast as four threads of DuckDB. Without them it is slower, and a whole result is about as fast.

## Options that lost

| Option | Why |
|---|---|
| One pass for the reported scores and both imputed ends | Repeating a record's arithmetic within the pass costs 6 to 8 of its 15 ms, and 2.5 of a slice's 8 ms. That would save 17 ms of an undeclared result, 10 of a declared one and 35 of a summary. It needs the fits of all variants in one round, and was not built |
| Dropping the placeholders that records have met | Branches are numbered by their first row, placeholders included, and a test's mean adds them in that order. So it changes bits, or needs a second numbering in every partition. The arrays by row that it would halve take about 50 ms in the profile |
| Vectors of 512 bits in that pass | 134 to 124 ms over the 13 passes of a dashboard's reads, on one processor only |
| Prefetching into the second-level cache, or twice as far ahead | 130 and 134 ms |
| Prefetching every other line of a record | 164 ms |
| Huge pages for the whole heap | No gain |
| One vector addition for the four sums of a paired cell | 68 to 60 ms. Without any of those sums the loop still takes 40 ms |
| Gathering the tests' columns once for branches with the same common tests | Without lineages, 219 to 170 ms of a result. With forks 10 to 16 ms, and with private tests 34 to 48 ms |
| Unsigned indexes in the siblings' multipliers | 0.02 ms a call |
| Multiplying by the inverse unit in the bounds for retries | No gain |

## Wrong guesses

- *Placeholders make a declared run several times as expensive.* In the method they add a quarter to a third. Much of that is a second selection of attempts, with tables of its own, for the imputed fits.
- *The passes over old scores are most of a read.* They are 27% of a dashboard's reads. Updating the kept tables is 15% to 20% while a run grows, and no other kernel has 5%.
  A result of 400 workers spends 24 ms in Python and small kernels, of which no line has over 6%.
- *Kept sums could replace those passes.* Each entry's term is rounded with a weight that every new record changes, so no kept sum has the same bits.

## What remains

Reads within 0.5 s need a method that does less, and no faster code: the summaries of the two other metrics are about 40% of a result and a slice.
The method's working memory still follows the size of the index, and not the memory budget.
