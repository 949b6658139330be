# Indexing coded batches, and a faster reduce

## Problem

In a loaded cluster, reducers took 25 us for a record of means and about 50 us for one of scores. One thread
indexes a run, so a scored run at 35,000 records/s fell behind, and its seal waited for seconds. The reduce
itself took 35 to 70 ms for shared evidence and 105 to 155 ms for scores, of a seal's 100 ms.

Unless stated otherwise, figures are CPU time on one core of an AMD EPYC VM with a load average of about 20, for
40,000 workers with 200 IDs, 90% shared, in batches of 20. Repeats differed by up to 2 times.

## Roofline

| For one record | Limit |
|---|---|
| Means: 200 tokens at 2 ns, four passes over them at 0.6 ns, 29 dictionary lookups at 15 ns, 8 path lookups at 50 ns, 1.2 KB of new memory | about 2 us |
| Scores: also 20 new names hashed at 25 ns, and 200 scores through two dependent float sums | about 4 us |
| A reduce of scores: 800,000 private tests with 28 bytes each, written once and read three times, and 16 MB cleared, at 8 GB/s | about 13 ms |

These are estimates. The whole change, with both versions running at the same time, best of 3 in each of three trials:

| Records | Index, us a record: before | after | Reduce, ms: before | after |
|---|--:|--:|--:|--:|
| Means | 10.1 to 10.6 | 3.4 to 5.1 | 36 to 42 | 20 to 31 |
| Means, Zipf | 10.9 to 15.4 | 8.5 to 9.1 | 435 to 541 | 126 to 196 |
| Pass/fail scores | 18.4 to 29.4 | 6.2 to 9.6 | 62 to 97 | 37 to 54 |
| The same, flat lineage | 18.0 to 22.7 | 5.3 to 8.1 | 101 to 181 | 43 to 48 |
| Graded scores | 17.2 to 22.2 | 6.3 to 10.7 | 62 to 92 | 34 to 44 |

In the cluster, one profiled trial each, whole reducers took 14.7 us for means at 60,000 records/s and 24.1 us for
pass/fail scores at 50,000/s (20.4 us and a median seal of 147 ms in a later trial with verified results). Indexing was about half of the samples, and the event loop a quarter. The scheduler
changed in the same period, so not all of that gain is due to this work.

Two scored runs are indexed from their archives, on two threads, and compared in 0.6 to 1.1 s, against 1.6 to 2.4 s.
With a tag of 50 values it is 1.3 to 1.4 s, against 2.5 to 2.8 s: each slice still scans all keys and cells. With 500,000
workers, one reduce takes 0.47 s for means and 0.84 s for scores.

## Indexing

**One chunk form.** Raw records and coded batches are read into a dictionary of entries and a list of references
(`record_chunk.py`). A raw key is an entry of its own, so offline pooling and archives take the same kernels.

**Known and new keys.** Keys are numbered by first appearance, so one comparison tells whether an earlier record
can hold a key. Workers that share evidence have equal lists of known keys. The evidence index repeats the previous
segment's classes for an equal list, and the score index stores the list once: 1.4 bytes for a pass/fail score
instead of 5.

The parts landed together. These are their lines in a profile, in us a record, from runs under different loads:

| Part | Means, before | after | Scores, before | after |
|---|--:|--:|--:|--:|
| Expanding, or reading the chunk | 1.1 | 1.1 | 2.8 | 2.0 |
| Hashing and looking up keys, with growth | 3.1 | 0.8 | 3.9 | 0.9 |
| Evidence classes | 1.0 | 0.5 | 0.9 | 0.5 |
| Record table | 0.7 | 0.2 | 1.5 | 0.3 |
| Scores, names and tags | | | 5.2 | 2.3 |
| Fork tree, without its Python strings | 1.1 | 1.6 | 1.4 | 1.8 |

**The evidence index of a scored run stays eager.** We had planned to build it on demand. It now costs 0.5 us and
5 MB (2.5 us on Zipf evidence), and a second path would have to keep every record's keys by kind.

**Names are hashed once for each chunk.** A direct-mapped table finds a named entry that an earlier batch had. Best
of 10, both versions at once: batches of 2 went from 14.5 to 9.7 us, batches of 20 from 6.6 to 5.8, with tags from
7.0 to 7.2, and Zipf from 18.9 to 21.5. Two sequential trials, best of 3, had shown losses of up to 2 times and no
gain beyond 17%. We kept it because quiet runs send small batches.

**Freed mappings are reused.** Arrays double, in sizes that are powers of two, and a reducer keeps up to 512 MiB of
freed mappings. The cost: a reused mapping is resident in full, so an index of means takes up to 65 MB, against about 50 in new ones.
Copies at growth are 4 to 6% of a loaded reducer. We did not time the pool alone.

## The reduce

| Change | Before | After |
|---|--:|--:|
| Rows of one cache line, and node names decoded on demand (columns, means) | 7.2 ms | 1.2 to 1.9 ms |
| `sum_ordered` as a kernel, not `np.add.accumulate` | 6.2 ms | 0.9 ms |
| Equal known lists summed in vectors, and private tests written directly (`build_cells`) | 24 ms | 10 to 18 ms |
| Worker IDs ranked as bytes, not as Python strings (only some runs of means need it) | 79 ms | 5 ms |
| The cells of a group with one record stay in the log (flat lineage, whole reduce) | 121 ms | 47 ms |
| Lists of holders by class, for logs of a million entries (Zipf, whole reduce) | 428 ms on 4 threads | 135 ms on one |

Vector sums add the same floats in the same order, so no bit changes. Subtree sums are now one pass from the
leaves; they add integers, so they are exact below 2^53 samples. 800 random pairs of runs, with random batches,
arrival orders and partition counts, gave the explanations and comparisons of the previous code, byte for byte.

With plain arrays for the tree's names, 15,000 private lineages of depth 256 take 0.4 s to index and 0.1 s to reduce.

The lists of holders cost 45 to 55 ms to build, and then 7 ms for a query instead of about 40. Their holders are
32-bit segment numbers, because 16 bits do not cover 40,000 records with two kinds of evidence. They do not replace
the log: a class that splits late repeats all its holders in each part, which can take gigabytes where the log
takes megabytes.

The load generator's Zipf records have two kinds of evidence. In the cluster, at 45,000 records/s, their median seal
took 630 ms. A local imitation of them needs 27 queries, not 9, and 6 or more are about the rare kind. Giving a
view with under a quarter of the IDs its own lists took that reduce from 385 to 299 ms. Many of the other queries come in pairs, so
answering two vectors in one pass is the next thing to try.

## What failed

- Dividing the lists among four threads showed no gain on busy cores: 147 ms against 145 ms of wall time for Zipf
  evidence, and half as much CPU time again. It was not timed on idle cores.
- Listing a segment's new keys last made a flat run slower, 49 to 71 ms in the first round. The search for a group's
  first private test now passed 180 shared ones. It starts with the last key.
- Branch-free, vectorizable `sum_tests` and `sum_residuals` gained little (3.1 to 3.0 and 2.8 to 2.0 ms). They are
  probably limited by memory. Running them over a mask of all keys made a comparison with 50 slices take 1.35 s
  instead of 0.6, so a sample of less than half of the keys is gathered first.
- The fork tree did not get faster. Its seven lookups depend on each other and miss the cache.

## Not built

- **A term for each record instead of its private tests.** It would remove most of the 13 ms above, but only for
  pass/fail scores without tags: a graded test's residual is rounded on its own. For means, all queries together take
  4 ms, and the rest is the method's own arithmetic on 40,000 rows.
- **An index of 25 MB**, which 500 open runs on three nodes would need. The 800,000 distinct keys alone are 26 MB.
  Keyed 128-bit fingerprints would leave about 35 MB, and explanations and comparisons need the keys. So about half
  of such runs keep an index, and the others are rebuilt for a read. Keys and names are rarely read, so mapping them
  from a file is the next design to try.

The new kernels take longer to compile: the reduce's warm-up went from 38 to 48 s of CPU time, parser included.

## Scores that all workers share, and comparisons

The benchmark's workers have private tests. Runs without them, where pass@k applies, were 3 to 7 times slower to reduce. CPU time in ms for 40,000 workers with 200
pass/fail scores, best of 5, on a machine whose load changed timings by up to 1.7 times. No bit of a result changed.

| Change | Step | Before | After |
|---|---|--:|--:|
| Attempts counted in log order, in one packed counter, and in vectors for equal lists | The same 200 tests | 28 | 2 to 5 |
| | 200 of 2,000 tests | 35 | 5 to 7 |
| | Zipf | 97 to 131 | 36 |
| Clones found by two integer sorts, not one of complex numbers | The search for copies, the same 200 tests | 21 to 24 | 12 |
| The exact sum aligned with its largest value; scratch rows cleared only for known tests | Totals, 90% shared | 14 to 23 | 11 to 15 |
| Minimum holder counts in registers | 200 of 2,000 tests | 47 | 36 |

The last step is still the largest for its shape. Prefetching and skipping tests by their count gained nothing there.

A comparison now fits both runs in the same rounds, and each side has a thread: 0.28 s against 0.33 to 0.43 s on one. A rebuild reads and parses the next
chunk on another thread, which was not timed alone. In a cluster, two scored runs with a tag of 12 values took 0.93 to 1.05 s when an index had to be built, against 0.95 to 1.26 s, and
1.2 to 1.3 s as the cluster's first comparisons, against 1.8 to 1.9 s. Of that, 0.3 s is the comparison, and the rest is indexing and new pages.
Eight later ones took 1.3 to 1.9 s, and 0.35 to 0.5 s with both indexes. The load average was then 25 to 30, and the reducer had begun to compute one operation at a time; we
did not separate the two. So the goal of 1 s is **missed**.

Whole reducers still take 10 to 14 us for a record of means, and 19 to 20 us for one of scores. In a young cluster, a third of that is the kernel clearing new
pages for growing indexes, 27% is kernels and 18% the interpreter. Growing in place, without copies, is the next design to try.
