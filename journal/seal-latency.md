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

## Second pass: page faults, threads and the fixed steps

The goals were a p99 of 100 ms at 45,000 records a second, 250 ms at the peak rate, and 300 ms for Zipf evidence. This time each step in a
thread also recorded its CPU time, its time in the run queue and its page faults. Medians at 45,000 a second in ms, on a busy machine:

| Step | Means before, 11 seals | Means after, 111 seals | Scores before, 11 seals |
|---|--:|--:|--:|
| Read the run and confirm it | 7 | 0 | 7 |
| Quorum listing | 2 | 1 | 2 |
| Missing batches, sort, count of workers | 19 | 14 | 16 |
| Columns and the method; the fence and second listing run beside them | 74 | 49 | 64 |
| of which CPU time in the rounds | 52 | 37 | 53 |
| Compare-and-swap of the result | 7 | 7 | 8 |
| Its confirmation | 19 | 11 | 13 |
| Whole seal | 130 | 87 | 106 |

The rounds of means take 20 ms on an idle machine. Niceness was not the cause of the rest: the median wait in the run queue was under 2 ms.

**A seal begins from the cached run**, as a read does, because the listing shows that the run is open. That removes the first row. The simulator
found the flaw of the first version: a deleted run could get `run_incomplete`. A refusal now reads the run.

**Page faults** were 18 of the 60 ms of a scored reduce, 82 of 451 ms for Zipf evidence, and up to 144 ms in a reducer's first large reduce. Each of 40
threads had its own malloc arena, and growing indexes took the mappings that reduces had freed.

| Design | Median faults in the rounds of scores | Worst system time |
|---|--:|--:|
| An arena for each thread, one pool of mappings | 3,400 | 44 ms |
| One arena, and a second pool for reduces | 730 | 144 ms, in first reduces |
| One arena; arrays under 32 MiB on the heap, of which 96 MiB are touched in advance | 90 | 115 ms, in two reduces at once |

It is now 160 MiB, touched once a reducer holds 10 MiB of indexes; the median of means is 0 faults. The cost is that much resident memory.

**Zipf evidence.** A pass over the 5.5 million entries takes 7 ms, or 4.5 cycles an entry for its load and its store.

| Design | Figure | Verdict |
|---|---|---|
| Two vectors in one pass, weights and sums in one cache line, with prefetching | 10 ms for both, against 14; explicit SIMD gained nothing | Not adopted, see the last row |
| Bitmaps for the most shared classes | The 408 largest have 1.2 million entries, and would need 2 million table lookups | Not built |
| Sums kept up to date while records arrive | Each record changes every weight | Not possible |
| Threads that claim chunks of one pass from an atomic counter | The whole reduce on idle cores: 281, 209, 180 and 161 ms on 1 to 4 threads | Adopted |
| One fit instead of two | 7 of 40,000 records had no private ID, which gave a second reading and so the pairs of queries | Adopted in the method: 15 queries instead of 27 |

The serial rest is the transposition, 35 to 50 ms, and 14 ms for the lists of the rare kind. Filling the lists backwards on several threads
would save an estimated 10 ms, and was not built.

**Order.** With [one operation at a time](reduce-scheduling.md), waiting reads still took 60 ms of a Zipf seal's 270, so a short seal's deadline is 150 ms in the past.

**Polling.** All reducers polled their replicas 100 times a second while any run was busy. Now only one with a nearly complete run does, and the others
25 times. Indexes expire from their seal and not in bursts. Neither change was timed alone.

### Result

3 nodes of 4 cores on a fresh machine, alternating with `45ed330`, one trial each. Every result of the new code was verified. The
host was contended: the virtual CPUs together waited 2 to 3 s for it in each second, and 0.6 to 1.7 s in the last four rows. The earlier code's medians were 1.3 to 2.5 times
those that it has in release-measurements.md. The new code includes the other changes of that period.

| Load | Before: seals, median, slowest | After: seals, median, p99 | Goal |
|---|---|---|---|
| Means, 45,000/s | 10, 193, 350 | 103, 106, 252 | p99 100: **missed** |
| Pass/fail scores, 45,000/s | 10, 191, 245 | 103, 129, 293 | p99 100: **missed** |
| Zipf, 45,000/s | 8, 761, 884 | 13, 314, 682 | 300: **missed** |
| Means, 100,000/s | | 35, 166, 270 | 250: **missed** |
| `--sandboxes`, 70,000/s | | 21, 171, 491 | Median 250: met |
| `scenarios.polled_runs --seconds 36` | | 3, 164, 247; read p99 361 | 300 and 500: met |

The best trial of means, in a quiet minute, had a median of 59 ms for 11 seals, and one of 185 ms whose compare-and-swap took 109. In 110 seals on the busy
machine, the median was 90 ms and the p99 293. In its slowest seals every step was 3 to 5 times slower, and the rounds took 140 ms with 66 ms of CPU and 4 ms in the
run queue, which points at the host. So the limit is a serial path of about 35 ms of CPU and two fsyncs, which any stall lengthens.
With Zipf evidence the nodes are near saturation at this rate: they write 780 MB/s to one disk, the last batches wait for it, and the method waited
104 of its 346 ms for a core.

A fresh read of about 530,000 workers of means that were still arriving took 1.1 s, and of up to 540,000 with pass/fail scores at most 1.5 s (one unverified trial each). The seal of 15,000 private lineages of depth 256 took 0.5 s,
and 1.2 to 1.6 s as a cluster's first, with page faults.

## A new record that meets a fence still waits for the seal

It waits for the rest of the reduce and for the commit: by the steps above, about 50 ms for 40,000 workers of means, and seconds for a million. Two designs would end that.

| Design | Why not |
|---|---|
| Commit the batch set before the result | It needs one more confirmed commit, which takes about as long as the wait for ordinary runs, and a way to undo it after an accepted loss |
| List all replicas after the fence. If all have their first epoch and none has the record, no sealer can select it | No new stored state, but it needs every replica, and cannot decide a record that one of them holds |

Both answer 409 `run_sealed` for a run that is not sealed. Today a client that has that reply finds the run sealed in every later request and
list, and the simulator checks it ("409 run_sealed before the seal"). With either design the run could be `sealing`, and stay so if its reduce fails with
`limit_exceeded`. That weakens a promise, so neither was built.
