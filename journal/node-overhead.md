# The CPU time of ingress, replica and archiver processes at a moderate rate

## Problem

The main job (`--shape single-task --reads-per-second 100 --node-down --metadata etcd`, 9,300 records a second) saturates its eight
live cores. Ingress, replica and archiver processes took 2.6 of them, 278 us for a record of 330 bytes that parses in 2 us.
The goal was 60 us.

Figures are us of CPU for each record, summed over the cluster; 1 us is 0.93% of a core. The machine is an Intel Xeon VM at 2.1 GHz whose
other cores were saturated, and CPython 3.11 is built without profile-guided optimization. Repeats differ by about 5%. Parts come from
a `SIGPROF` sampler in each process and from counts of calls.

## Where it goes

Removing parts of the load, on cores shared with other work:

| Load | Ingress | Replicas | Archivers | Sum | etcd |
|---|--:|--:|--:|--:|--:|
| Three large runs | 69 | 34 | 2 | 105 | 9 |
| And 300 small runs, of which 5 end each second | 91-99 | 73-81 | 4-6 | 169-186 | 36-41 |
| And 100 reads a second | 135 | 96 | 4 | 235 | 62 |

Two thirds of the time is the interpreter, and a sixth is Linux. No Python function has 4%. A peer call costs 100 to 150 us on each side,
because nearly every one wakes a process whose caches are cold. So the cost follows the number of calls, and not of records. Each second:

| Event | Count | Cause |
|---|--:|---|
| Polls of client sockets | 1,500 | Six processes, each every 2 ms |
| Appends; their batches | 330; 1,750 | A tick of each process; each run that has a record in it |
| Log commits | 200 | Two replicas, at 62 ticks and for the requests that miss one |
| Calls to replicas | 1,900 | 660 appends; the others for reads, confirmations and reducers |
| etcd requests | 300 | About 35 for the life of a run, and 9 for a list |
| Attempts to connect to the dead node | 115 | Each of 14 processes, every 0.1 s |
| `CheckArchive` | 190 | Closed streams that wait 15 s for the dead node to build their archive |

**Roofline.** `send` takes 12 to 17 us on loopback, where it also runs the client's TCP, and `recv` with the parser 6 to 10. A tick of 16 ms costs 0.4 ms in each
of six ingress processes and 1.6 ms in each of two replicas, or 37 us. That is about 60 us without any read, small run or metadata.

## Changes

| Change | Its part before | After | Cost |
|---|--:|--:|---|
| A replica skips unreachable peers in the order of archive builders | 11 | 3 | Two replicas may build one archive in a one-way partition |
| A node that has refused connections for 2 s is pinged every 0.5 s, and lists do not ask it | 5 | 1 | Its return is noticed 0.4 s later, if its announcement is lost |
| etcd requests use the client's HTTP connection, in place of aiohttp | 24 | 11 | 95 lines |
| Decoded runs are cached by their bytes and revision | 6 | 1 | Up to 1,024 values of 8 KiB in each process |
| Set operations on batches skip origins that are equal or absent | 3 | 2 | |

These trials also had [sparse polls](#sparse-polls), which were worth 11 us and are no longer in the code. With them, the sum went from 278 us to between 239 and 250 in four trials, so
the five changes above give about 250 to 261. That is a subtraction, and was not measured. The median acknowledgement was 22.5 ms before, and 18.4 to 21.0 after.

Three later changes were timed only together, in two trials that also had other work on the reduce: 230 and 238 us with sparse polls, or about 241 and 249 without. A quorum's timer was cancelled only by a reply
after the majority's, which never comes with a node down, so each call woke its process once more. The retries of abridging a result ask no replica while one is unreachable.
Frames are split in one loop.

**The goal is missed by a factor of four.** Cheaper requests are batched less: the replicas' etcd requests rose from 93 to 146 a second.
What remains is about 100 us for the records, 60 for the lives of small runs, and 80 for reads, of which ten lists a second are the largest part. This split is an estimate from the profiles.

A list takes 99 ms at the median and 296 ms at p99. Finding its runs is 67 and 249 of those, in five consecutive etcd requests, and counting their progress 18 and 73.
The last two requests audit the store. They could overlap with the count, but replicas would then act on values that no witness has checked, so that was not built.
The first two were [removed later](serving-reads.md#reads-around-a-decision).

## Sparse polls

With 8 to 64 small requests a tick, a process polled every 7 ms, and once more at the tick. That took the polls' part from 30 to 19 us, and other requests waited 2.5 ms longer on average.

The pacer tells closed-loop clients from independent ones by the spread of their arrivals. A sparse poll therefore reports the earliest time
at which a dense one would have seen its requests, or a burst would look spread and stay paced.

Sparse polls alone, with three large runs and no reads, took the ingress from 88 to 74 us and its wakeups from 2,900 to 1,800 a second. The median was 15.9 and 15.1 ms, and p99 36 and 41 ms, in one pair of trials.
**Their first version slowed closed-loop clients:** 60 connections got 5,000 records a second against 8,500, probably because an exhausted pool was noticed only at the next poll.
They now need more than half of the connections to be idle. Two alternating trials then gave 9,000 and 10,800 against 10,400 and 12,500 without them, which does not
exclude a remaining loss. With 12 connections, and beside 200 idle ones, the ranges overlapped or were within 3%.

**Sparse polls were removed again** (`experiments/sparse_polls.patch`). They saved about 0.1 of the main job's 8 cores, but delayed every read, may slow closed-loop
clients by 14%, and added three constants that were tuned to one rate.

## Realistic records

In the main job they took 350 us after these changes and with sparse polls, in one trial: ingress 234, replicas 102 and archivers 15. The kernels are 106 of that, and the rest is as above.
Without reads and small runs, at 13,000 a second on three nodes of two cores:

| Ingress | Replicas | Archivers | Reducers, with seals and standbys | Sum |
|--:|--:|--:|--:|--:|
| 132 | 45 | 9 | 147 | 333 |

So 50,000 a second would need 17 of these cores, and 12 serve at most 36,000. The goal of 160 us without reducers is missed too.
`perf` of the kernels alone, on a core with a busy sibling, in us: reading the JSON 30, SHA-256 14, writing the stored record 15, coding the batch 11.

## Tried and not kept

| Option | Result | Why not |
|---|---|---|
| One ingress process a node | 189 against 230 us, both with sparse polls, at the same latency | A third of the capacity for a burst. A connection cannot move to another process, so the count cannot follow the load |
| Sending at 2 MiB in place of 1 MiB, so that 12,000 means a second in a process stay on the tick | 67 against 70 us; the median rose from 20 to 25 ms, and p99 from 93 to 113 ms. Realistic records: 185 against 187 us | Latency. It was measured with one ingress process a node; nine would share more commits |
| Comparing the text between two scores with that of the previous test, in place of parsing it; vectorized checks of columns; prefetching names (`experiments/repeated_separators.patch`) | Parsing and hashing, with both versions on one core: realistic records 70 against 75 us, pass/fail 32 against 30, tests with varying metrics 89 against 81 | It only moves time between shapes |

**Wrong guess: punctuation and metric names are most of the parse.** With them gone, a fifth of the reader's time is cache misses on test names, and the rest is spread
over 600 numbers and 400 names.
