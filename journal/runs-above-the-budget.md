# Runs above the memory budget

## Problem

- Every partition has a row for each record and metric, so no partition count made some [accepted runs](bugs/quota-does-not-bound-the-index.md) fit. They got 413.
- With under four times the disk's reserve free, each round built the partitions again: 19 builds for 4 partitions and 6 rounds.
- The root's [peak](bugs/reducer-peak-varies.md) was 107 to 141 MB under a budget of 67 MB.

## Options

| Option | Verdict |
|---|---|
| An index for each metric | A result reports all metrics, so it would read the records 64 times, and the record table would remain. Not built |
| More than 64 partitions | Each repeats the rows that do not fit. Not built |
| Map every array | No load in any round. But hash tables change in place, so no checksum could cover a page that is evicted during a build. Not built |
| **Map the append-only arrays** | Chosen. A running checksum covers each row from its chunk on, and `posix_fallocate` turns a full disk into an error |
| Verify the files after each round | Built first, and replaced unmeasured: 80,000 records of 64 metrics take 110 rounds. Answers now name their files, and the root has them verified once |
| Count arrays by capacity | Ordinary indexes of 40,000 workers would count as 95 and 113 MiB instead of 72 and 98, for pages that are not resident. The peak had other causes. Not kept |

[Spilled indexes](spilled-indexes.md) rejected mappings for unnoticed bit flips and for `SIGBUS`. The checksums answer the first. An I/O error on a
mapped page still kills the reducer.

## Result

`benchmarks.scenarios.runs_over_budget`: three nodes with 0.125 GiB each, single trials at a load average of 20 to 40 on 32 cores. Every result equals the offline one.
Memory is the largest reducer's anonymous resident size, which is 166 MiB when idle and includes 160 MiB of prefaulted heap.

| Run | Before | Now: read, seal, peak |
|---|---|---|
| 40,000 records of 64 metrics | 413 | 6 s, 6 s, 698 MiB |
| The same, with a roster that lists tests | 413 | 17 s, 8 s, 2,433 MiB |
| 120,000 records of 64 metrics | 413 | 26 s, 21 s, 1,464 MiB |
| 16,000 records of 200 private tests | 1.7 s, 0.6 s, 363 MiB | 1.5 s, 0.6 s, 316 MiB |
| Four of those at once | 7.0 s, 4.5 s, 794 MiB | 5.4 s, 3.9 s, 733 MiB |

On a nearly full tmpfs, reads and seals of 15,000 such records got 507 within 0.2 s, with and without a roster. Exports and a small run's seal worked.
With the space freed and one node killed, they sealed in 2 and 4 s.

Ordinary runs of 40,000 workers, CPU milliseconds in one process, best of 7 in each of two or three trials. The results had equal bytes.

| Records | Index: before | Now | Reduce: before | Now |
|---|--:|--:|--:|--:|
| One test, 5 metrics | 40 to 55 | 36 to 50 | 1,089 to 1,121 | 857 to 1,091 |
| 200 tests | 363 to 377 | 366 to 373 | 137 to 138 | 126 to 134 |

## Wrong guesses

- **That the size of the keys' arrays shows whether more partitions help.** It includes capacity for a whole chunk, which no partition count divides, so a
  small test run was rebuilt in ever more partitions. Only written bytes count now.
- **That mapping the index bounds the memory.** 120,000 records first peaked at 2,497 MiB. The table cache was sized by the mapped segments, and each metric's design
  kept its column. Bounding both gave the figure above. The read took 16 s before that, at a lower load, so the bound may cost time.

## Not solved

The peak of the run with a roster came from [caches that ignored the budget](bugs/caches-of-a-reduce-ignored-the-budget.md). The rest is the hash tables, the method's arrays by record, and the heap's free pages.
