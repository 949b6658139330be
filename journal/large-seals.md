# Sealing 1,000,000 workers right after their ingest

## Problem

The target is 3 s on 12 machines. Twelve machines of 2 cores took 9.5 to 14 s
([runs-on-several-groups.md](runs-on-several-groups.md#on-12-machines)), and nobody knew where. The suspects were the indexing
backlog, the record table with its sort and digest, and the method.

All runs here are `benchmarks.main_job --single-run --workers 1000000 --read-interval 0`: means, 200 IDs a record, 90% of them shared.
On separate machines, ten generators share the run (`--shard-count 10 --connections 40`), and the first one seals it 0.5 s after
its own last record. Traffic there passes through tunnels that use the machines' cores.

## Profile

Timers around the root's steps, in one seal of 10.0 s after 55,700 records a second on 12 machines:

| Step | Wall time | Notes |
|---|---|---|
| Indexing backlog | 1.7 s | |
| A refused seal, because another generator was still sending, and the generator's pause | 0.7 s | |
| Sort, digest and worker count | 0.2 s | |
| Columns of the record table | 0.4 s | 0.3 s of it page faults |
| Method | 1.9 s | 1.1 s of it page faults |
| Six rounds on three partitions | 4.6 s | 288 MB through the root, whose own queries took 2.1 s beside the transfers |
| Digests of the streams | 0.5 s | Computed 13 times in 1.8 s; the client's turn came about fourth |

py-spy, on the root of 12 nodes on one machine, put 2.8 s of 6 s in queries, 1.5 s in the method and 1.3 s in the sort and the columns.
Offline, with the whole index of such a run and a heap that had been touched, all steps took 1.7 to 2.1 s of CPU time:
1.0 s in four replay kernels, 0.09 s in the sort, 0.05 s in two digests and 0.07 s in the columns. The first reduce of the
process took 1.7 s more, to touch 595 MB.

So the table was the wrong suspect. Keeping it and the sorted IDs incrementally could save 0.2 s, and was not built.

**Roofline.** A pass over the log reads 2,000,000 segments of 28 bytes and their loads, about 100 MB, which is 10 ms at 10 GB/s.
It took 50 to 59 ms. With 15 passes, 0.04 s of SHA-256 and the method's 0.5 s of vector arithmetic, a reduce needs about 0.8 s.

## Changes

| Change | By itself |
|---|---|
| The replay prefetches. The log is in arrival order and a column in record ID order, so each segment missed the cache | A pass takes 9 ms; the offline reduce 1.0 to 1.4 s instead of 1.7 to 2.1 s. The result's bytes are equal |
| The streams' digests are computed once. Each replica of each stream takes over a seal that lasts 2 s or more, and all asked for them | 0.1 to 0.2 s of the root's CPU time instead of 1.8 s |
| The root of a large open run keeps a touched heap of 700 bytes a record | System time in the reduce of three partitions: 0.8 s instead of 2.6 s (one trial each) |
| Those three together, still on three partitions | 4.8 s on 12 machines at 47,800/s (one trial), 3.4 s of it in rounds |
| The index stays whole | The reduce takes 1.0 to 2.0 s instead of 4.3 s. Reducers use 15 to 17 us a record instead of 37 to 42 |
| An index of 65,536 records reserves address space for its keys, instead of doubling their array | About 900 MB fewer bytes written, by calculation. Not timed alone |

### Who chooses the partition count

For means, partitions divide the memory and almost nothing else: each one decodes every batch, has a segment for each record,
and exchanges 144 bytes a record with the root. But only an index shows whether a run's evidence needs them, and all replicas' tailers
must agree ([reduce-partitions.md](reduce-partitions.md)).

| Option | Outcome |
|---|---|
| Partitions on all twelve nodes | Not built. The root would move 1.6 GB a seal instead of 288 MB |
| Narrower integers on the wire | Not built. Only ranks, counts and groups are small, which is about a quarter of the bytes |
| Always one index, until it overflows | Not built. Distinct evidence would evict every other index, and then be rebuilt at 430,000 records |
| The root decides from its index, and the tailers ask it | Chosen. The index stays whole if it has no scores, takes at most 3 kB a record, and is projected to fit. Zipf and distinct evidence are divided at 20,000 records |

The costs: the root holds 1.2 GB instead of 0.64 GB and indexes more, so its backlog is longer. The largest node's anonymous memory
peaks at 3.3 to 3.5 GiB instead of 2.5. If the root fails, its successor rebuilds in partitions of which none is ready. That was not timed.

## Results

Twelve machines of 2 cores, six trials in a row on one cluster. All six results were verified against `forkline.pool`.

| Served | Seal | Backlog, sort and digest | Reduce |
|---|---|---|---|
| 48,200/s | 1.9 s | 0.4 s | 1.2 s |
| 48,400/s | 3.9 s | 1.5 s | 2.0 s |
| 48,100/s | 2.3 s | 0.6 s | 1.5 s |
| 54,600/s | 2.5 s | 0.2 s | 2.0 s |
| 55,400/s | 4.5 s, with a refused seal and its 0.5 s pause | 1.7 s | 1.9 s |
| 55,500/s | 2.9 s | 1.3 s | 1.4 s |

**Four of six meet the 3 s, and the median is 2.7 s.**

Twelve nodes of one core on one busy machine, 84,000/s offered, in turn and unverified:

| Code | Seals | Backlog, sort and digest |
|---|---|---|
| Before the reducers computed one operation at a time | 9.3, 2.8 and 9.1 s | not timed |
| Before these changes | 5.3, 7.2 and 6.3 s | 1.3 to 1.7 s |
| With them | 3.7, 5.9 and 5.1 s | 2.0 to 4.1 s |

The first two rows show no regression from that scheduling, within their noise.

Three nodes of 4 cores, with a read every 5 s during ingest at 50,000/s (`benchmarks.scenarios.large_run`), unverified:

| Code | Seal | Longest read | Longest seal of a small run meanwhile | Reducers' CPU a record |
|---|---|---|---|---|
| Before (one trial) | 4.5 s | 4.4 s | 41 ms | 53 us |
| With the changes (two trials) | 3.4 and 1.6 s | 1.7 and 1.2 s | 46 ms | 24 and 20 us |

## What limits it

The root indexes a run in 15 to 20 s of CPU time on those machines, and 9 to 12 s of that is system time. A first touch
costs about 4 ms a MB there, so page faults are probably most of it. The root therefore barely follows 55,000 records a second, and whatever it lags is added to the seal.
One core also cannot follow 84,000. The next steps would be to touch an index's next pages on a second thread, and to index
a copied part while the rest of it arrives.

## What failed

- **A root that also ingests.** In the first trial of a whole index, which directly followed an aborted one, the balancer left the root's group in
  the route. The reducer got 0.4 cores, lagged by 8 s, and the seal took 10.0 s. The next trial took 1.3 s. Both
  preceded the reserved address space. The balancer still charges all three nodes of the group alike for the reduce.
- **Prefetching weights in the grouped query** did not shorten its 0.2 s, and was dropped.
- **The touched heap does not always serve the columns.** Their one array of 104 MB still took 0.4 s, mostly system time, in four of the six trials.
- **Saving the index from inside a seal,** for the offline profile, blocked the root for longer than the hedge delay. The next replica rebuilt
  the run, and those seals took 18 and 21 s.
