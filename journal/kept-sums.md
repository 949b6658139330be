# Kept sums

## Problem

Every reduce selected the attempts and summed the scores again, for each metric and each grouping. With 40,000 workers of the benchmark's
`realistic` shape (8.4 million scores in each of three metrics), the partition's side of a result took 4.2 s of CPU, and that of a comparison 17.5 s,
however few records were new. The targets were 0.1 s and 0.3 s. **Both are missed:** a result takes 0.45 s.

All figures are CPU time on one core of a shared Intel Xeon VM with AVX-512, at load averages of 10 to 80. They are single trials; repeats differed by
up to 25%. "Partition" is everything but the method's own Python: sorting the records, building the columns and answering the queries. A core of that
machine reads 7.3 GB/s from memory, and 15 GB/s from its last cache.

## Options

| Option | Outcome |
|---|---|
| Add each record to fixed tables at ingest | Not built. The groupings depend on the record set and on the options of a read, and a read's set is no prefix of the index. It would need the old passes as a second path |
| Immutable tables, copied for each snapshot | Not built. The tables have 400 MB, so a copy takes about 0.1 s |
| Tables by test, each with a list of groups | Not built. Slices would be free, but workers that are groups of their own would need 8 million stored cells, or a second layout |
| **One mutable table that moves to whichever snapshot reads it** | Chosen |

A table remembers, for each row of the index, a label and a 64-bit code that determines the record's entries. Before a snapshot reads the table, it
subtracts and adds the rows that differ. A cold build is the same code on an empty table. Six tables follow this rule: slots, cells, sums by test, by record
and of repeats, and tied slots. These details made it hold:

- **Group numbers differ between snapshots.** A group is matched by one of its records, and any other record that has moved is a change like the rest.
- **Ties depend on other records.** A *unit* is a set of records that share slots, found by union-find within each trial, and only changed units are
  selected again. A whole trial would be too coarse: eight trials of 5,000 single tasks all change between any two reads.
- **A minimum cannot be subtracted.** It has a count, and a test whose count reaches 0 is summed again from its own records.
- **Placeholders without a lineage** scaled every other entry of their tests, so each new record changed all entries. The scaling is linear, and now applies to the
  cell when it is read. That changes three corner cases: omitted repeats get their share of it, with a numeric `missing_score` such a placeholder is never
  missing, and a record's own estimate in an explanation excludes it.
- **The fixed point must depend on the record set alone, and rarely change.** Its exponent moves in steps of 8 bits. With steps of 1 bit, each new largest cost
  rebuilt that metric's tables: 0.15 to 0.3 s more for that read.

## Results

Partition CPU in milliseconds, after 300 new records. The baseline of a comparison was pooled before. "Before" predates other changes of the method, which
removed some queries (about 0.15 s of a realistic result, and half of an undeclared single-task one), reuse the baseline's fit, and fit more variants of a comparison's slices.

| Shape | Result before | First result | Result | Slice of a pooled set | Explanation: before, now | Comparison: before, now | Tables |
|---|--:|--:|--:|--:|--:|--:|--:|
| Realistic | 4,194 | 1,584 | 453 | 82 | 6,051, 843 | 17,510, 1,674 | 411 MiB |
| Realistic, all declarations | 4,111 | 2,407 | 473 | 91 | 6,009, 795 | 17,140, 1,949 | 639 MiB |
| Realistic, 800,000 private tests | 3,540 | 1,911 | 1,088 | 355 | 9,183, 1,927 | 17,245, 4,329 | 683 MiB |
| Single task | 699 | 382 | 192 | 28 | 794, 138 | 2,645, 215 | 36 MiB |
| Single task, all declarations | 1,272 | 649 | 193 | 21 | 1,397, 242 | 2,985, 324 | 95 MiB |
| Plain pass/fail, 800,000 private tests | 256 | 303 | 117 | | 552, 358 | 1,066, 434 | 96 MiB |
| The same without lineages | 378 | 326 | 245 | | | | 68 MiB |
| 1,000,000 workers of 20 tests | 2,366 | 1,731 | 1,058 | | | | 290 MiB |

With both runs pooled already, the realistic comparison takes 1,221 ms. Runs of 40 and 1,000 workers are as fast as before or up to four times faster. Indexing a
realistic record takes 78 us, against 75. Compiling the reduce's kernels takes about 90 s, against 62.

Each change's own gain on the realistic shape. The first three were measured by switching that change off, and the others before and after it.

| Change | Gain |
|---|---|
| Keeping the tables | Result: 1,530 to 440 ms |
| Copying the cells of all slices of a tag in one pass | Comparison: 1,990 to 1,220 ms |
| Skipping the groups whose records cannot widen the range of the cells | Result: 80 ms. Comparison: 290 ms |
| Dense keys for tests. They shared a numbering with 400,000 observations | The sums by tag and over tests: 372 to 36 ms |
| Key lists split into common and rare tests, so that passes by record skip the common ones | Fewest holders: 212 to 25 ms. Shares of records: 47 to 4 ms |
| Adding the common tests of consecutive records in vectors, before one scatter | First result: about 2,400 to 1,600 ms, with the next two |
| pass@k for all k at once, from binomials, once for tests with equal attempts | 13 ms for 66 rates; not measured alone before |
| No means for a factor whose joint weights exceed their limit | 35 ms |
| A maximum for each group in `sum_branches`. LLVM does not vectorize one that spans both loops | 30 to 11 ms |
| A kernel for the metric columns | 34 to 12 ms |

Beside DuckDB 2.0.1, with the same 8.4 million scores of one metric in its memory, grouped by test and fork (wall time, median of five):

| | DuckDB, one thread | DuckDB, four threads on three cores | First read | After 300 new records |
|---|--:|--:|--:|--:|
| Pass/fail | 334 ms | 159 ms | 299 ms | 30 ms |
| Cost | 305 ms | 127 ms | 275 ms | 28 ms |

Forkline uses one core, and also resolves re-executions and counts workers and extremes. A kept table is 4.5 to 5 times as fast, but a first read is half as fast.

## What did not help

- One loop that reads the fixed-point cells and sums a factor, without buffers: 100 ms against 94. The pass waits for memory.
- Dense accumulators by group and test for a factor's noise: 128 ms against 126.
- Vectors of 512 bits: 429 ms against 453, within the noise. With only AVX2 (`x86-64-v3`) a result takes 534 ms, and a first one 2,361 against 1,642. All three give the same bits.

## Wrong guesses

- *Kept sums make a result nearly free.* A result with no new record still takes 420 ms. Sums compress the 180 common tests, but hardly the 800,000 scores of
  the suite, and 8,000 lineages leave 2.2 million cells for each metric. Five fits each pass over those, over 650,000 cells of forks and prompts, and several times over
  280,000 cells of forks. That is about 0.7 GB, so the roofline of this method is 0.1 s before any arithmetic.
- *Loops cost 1 to 2 ns a cell.* They cost 4 to 8 ns on that machine.
- *The package would shrink.* It grew by about 1,400 lines: subtraction, units and the tables' storage are new.

## What remains

Without the factor of lineages, a result takes about 340 ms, and a comparison of pooled runs 600 ms in the partition and 170 in the method, against 1,220 and 540.
That factor guards against forks that were sized by score, so it stays. Two cheaper forms were considered and not built: weights for each record from the tree alone, which are wrong
where some lineages share their tests, and classes of lineages with similar weights, between which a large share of an open run's records would move at each read.
