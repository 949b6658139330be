# The path of a seal

## Problem

At 45,000 records a second on 3 nodes of 4 cores, the median seal of 40,000 workers took 195 ms, where
0.1.0 took 120 to 143 ms. Scored runs took 343 ms at that rate, and seconds above it.

## Trace

We wrapped every step in a timer, in the ingress and in the reducer, and joined the spans by run. Medians
of 14 seals of means and 12 of pass/fail scores, in ms, on a machine whose other cores were busy:

| Step | Means | Scores | After, means |
|---|---|---|---|
| Read the run and confirm it | 5 | 10 | 4 |
| Quorum listing, and index what is missing to count the workers | 25 | 263 | 15 |
| Fence and its confirmation | 23 | 25 | 20, beside the reduce |
| Epochs and the second listing | 4 | 4 | 3, beside the reduce |
| Sort and columns | 17 | 20 | 3 |
| The method | 75 | 127 | 65, and less with the later kernels |
| Store the result and confirm it | 22 | 22 | 17 |
| Whole seal | 185 | 317 | 105 |

The regression was the two confirmations, 36 ms together, which 0.1.0 did not have. Our guess for scores,
that the reducers fall behind, was right: one thread indexed 45 us a record, and the busiest run received
22,500 records a second. Indexing coded batches removed that backlog, so no run needs a second thread.

The floor is serial: one listing, the last batches, the method, one compare-and-swap and one confirmed
fsync. Without the method that is about 35 ms under load.

## Changes

**Reduce during the fence.** After the first listing, the ingress sends `PrepareSeal`, and the reducer starts if
the run is complete. The sealed set nearly always has the same records, but often more batches, because retries keep
arriving. So the reducer compares record set digests and not batch sets. In the trace this hides the 23 ms
of the fence and the second listing. A new record in between costs one wasted reduce. Partitioned runs are not prepared:
they would gain 1% and risk twice the work.

**One sort.** The count, the reduce and a partition's snapshot each sorted the record IDs, 3 ms each. The index
keeps its last order, for 40 bytes a record.

**Follow a nearly complete run closely.** The tailer polled every 40 ms whatever the load. It now polls every
10 to 250 ms by what it finds, adds 1,024 records at a time, and 128 once a run is 95% complete. The wait for missing batches
fell from 19 to 8 ms, together with the faster index. An idle reducer polls 4 times a second instead of 25, and a
standby pings the preferred reducer at most 4 times a second instead of at every visit.

**Read batches without the interpreter lock.** One `preadv` for each batch gave up the lock each time. Reading 128
batches of 4 KB, three trials each:

| | Alone | Beside a thread that runs Python |
|---|---|---|
| `os.preadv` for each batch | 0.20 to 0.27 ms | 1.1 to 8.3 ms |
| One kernel that calls `pread` | 0.14 to 0.15 ms | 0.1 to 0.9 ms |

**Plan partitions by `expected_workers`.** A large run was indexed again when it passed 100,000 records.

## Result

3 nodes of 4 cores at 45,000 records a second, with every sealed result verified. One trial each; the machine's other cores
and its disk were busy. These include the faster kernels of reduce-speed.md.

| Evidence | Seals | Median | p99 |
|---|---|---|---|
| 90% shared | 103 | 82 ms | 180 ms |
| Zipf | 12 | 630 ms | 1,264 ms |
| Pass/fail scores, at 65,000 a second | 19 | 233 ms | 403 ms |

The slowest seals of earlier traces had a confirmation or a listing of 25 to 130 ms, each of which waits for an fsync on the shared disk.
For Zipf evidence the limit is the method and not the backlog: a trace had 8 ms of missing batches and 420 ms of CPU in the rounds. A
complete run of the load generator is asked 23 overlap queries of 11 to 24 ms each, after a transposition of up to 190 ms. Reaching 300 ms
needs one pass for all the queries of a round, or lists that are kept up to date while records arrive.

## Not adopted

| Idea | Why |
|---|---|
| Reduce as soon as the tailer sees the last worker | It gains the 10 ms before the first listing, and each late re-execution would waste a reduce. Not built |
| One partition up to any size | With the kernels of that time, a fresh read of 570,000 records took 2.3 s against 1.6 s for 560,000 in three partitions, for 21 against 52 us of reducer CPU a record. One trial each |
| Answer a round's queries on several threads (`experiments/parallel_queries.py`) | Median seal of Zipf runs at 45,000 records a second: 841 against 769 ms, and on shared cores 769 and 649 against 576 ms. We had expected half. The nodes probably have no idle core then |
| One malloc arena for all threads | Peak proportional set size of the reducer: 1,385 against 1,387 MiB |
| Merge neighbouring extents into one read | A stream's batches are ordered by writer, so neighbours in a buffer are far apart in the log. Not built |
