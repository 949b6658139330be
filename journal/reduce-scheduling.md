# CPU priority and memory of the reducers

## Priority

Reducers first ran at niceness 10, so that polls could not slow acknowledgements. On a saturated
node, seals then took 1 to 2 s for about 35 ms of work. Beside a busy process, Linux gives niceness
10 about 10% of a core. That is also less than indexing needs at 40,000 records a second, so a
backlog waited for the seal.

`python -m experiments.reduce_designs --patterns shared --partitions 1 --saturate --niceness N`, one
fresh read of 40,000 x 200 with a busy loop on each core, median of 3:

| Niceness | Indexed while open | Indexed at the seal |
|---|---|---|
| 10 | 960 ms | 8,859 ms |
| 4 | 352 ms | 3,361 ms |
| 0 | 98 ms | 1,627 ms |

Reducers now run at niceness 2, and queues bound what polls can take: two reduces at a time, and one
more for a partitioned run. Seals have their own queues. We rejected lower-priority threads for
polls without building them: a descheduled thread that holds the GIL would block the seals too.

Seals were at first not queued at all. A load that ended by sealing 500 runs, most with evicted
indexes, peaked at 2,906 MiB of resident size summed over a node's processes, against a budget of
2,048. An index in use cannot be evicted, so we bounded the operations in progress. A smaller
load of the same kind then peaked at 2,257 MiB by that sum, which counts shared pages once for each
process, and at 1,600 MiB of proportional set size.

## Resident size

Forty indexes grew side by side in a thread pool and were replaced when full:

| Storage of index arrays | Accounted | Resident | Resident after freeing all |
|---|---|---|---|
| malloc, retaining freed memory as a node does | 1,125 MiB | 2,442 MiB | 2,144 MiB |
| one anonymous mapping for each array of 256 KiB or more | 1,125 MiB | 1,275 MiB | 134 MiB |

The mappings cost about 1 us more for each record (16.4 against 17.4 us).

## Eviction

When more runs are polled in turn than fit, least-recently-used eviction misses on every read.
Evicting the newest index keeps a fixed set resident, so that only the excess is rebuilt. The tailer
does not rebuild an evicted index, or it would rebuild and lose it in a loop. Both follow from the
access pattern; we did not measure the alternatives.

The reducer first learned that a run had closed from the seal's request. A seal served from the
result cache never reached the index, and neither did a deletion, so the index stayed for 30 minutes.
A full listing of the open runs every 5 s now decides.

## Other costs found in profiles

| Cost | Change |
|---|---|
| With 500 open runs, listing the changed runs 20 times a second took 15% of the replica and 18% of the reducer | The next poll waits 1 ms for each run in the reply |
| Adding up the sizes of all indexes took 15% of the reducer | Each index stores its size |
| Each replica decoded and hashed its copy of an archive: 7.7 us a record | Only the builder does; a copy is verified by checksum in 0.1 us |

## Queues by cost, and pauses

Two positions for all unpartitioned reads let two rebuilds of 2 s block every small run: with 24 full-size runs read at
once past the budget, a small read or seal took 10 to 15 s. `benchmarks.scenarios.memory_pressure`, one trial each:

| Design | Small reads, p99 | Small seals, slowest | Slowest full-size read |
|---|---|---|---|
| A queue for each purpose and cost class; polls pause for seals | 624 ms | 368 ms | 5.5 s |
| Rebuilds also pause for small reads and seals, and index coded batches | 173 ms | 114 ms | 3.5 s |

In the first, small reduces of 15 ms of CPU took 150 ms. NumPy and the kernels release the interpreter lock thousands of
times in a reduce, and each time a rebuild took it. We did not measure the two changes of the second row apart.
A pause is limited to twice the operation's running time, so a stream of small reads cannot starve a large one.

Each ingress process coalesces reads, but nine of them still sent nine different selections of one run. The reducer now
computes one poll of a run at a time, and answers those that wait with the newest selection that includes theirs. That selection
was written back to a majority, so no later read can have less. The price is that a read can wait for one earlier reduce of its run.

`benchmarks.scenarios.polled_runs --seconds 45` now has a read p99 of 655 ms and a slowest seal of 649 ms, against 5.6 s and 1 s on 0.1.0,
in one trial. In a trace, the slow reads were those of Zipf runs, with up to 0.5 s of CPU each. Half of that scenario's first runs are Zipf,
because both it and the generator rotate the patterns. A hash had also put 7 of its 12 roots on one node.

## A bound for one index

The partition count came from the record count alone, so 90,000 records of 9,000 distinct IDs would have built one index of
44 GB. Stored bytes bound the index, but archives and runs on other groups do not report them, and the bound is loose for shared
evidence. So an index measures itself: past the budget it empties itself and reports how many records it held, and the root
extrapolates a partition count. A snapshot does not keep the key table, so partitions can be built and evicted in turn.
Builds are admitted by their projected size, which is known after their first buffer.

## Hedging

A reducer on a slow disk answered pings, because a ping asked its replica only for a count in memory. So did a reducer
whose node had returned empty and was pulling whole runs. A ping now also waits for the reducer's earlier calls to its replica, which
turns both into silence.

Elapsed time alone cannot tell a slow node from an overloaded cluster, where each hedge adds a rebuild. So a call that is slow
without silence is hedged once, after the time of a slow rebuild, and only on a reducer that reports itself idle. We rejected
demoting the slow reducer for all runs: after one short pause, every run of that node would be rebuilt elsewhere. The winner is
remembered for its stream only, where it is warm.

On one machine at 5,200 records a second, one trial each: with a node restarted on an empty disk (`benchmarks.scenarios.node_failure --fault wipe`),
the slowest read took 305 ms. With every fsync of one node delayed by 0.45 s for 10 s, reads had a p99 of 521 ms, and the slowest took 1.14 s.

## One operation at a time

Under faults on separate machines, reducers collapsed at 55 to 70% of a core ([gray failures](gray-failures.md)). Their
profile had five runnable threads on average, and as many samples after a trivial kernel as after a heavy one: the threads were
waiting for the interpreter lock. Each release of it, hundreds in one reduce, is a context switch once another thread is runnable.
CPU milliseconds for one job, while that many threads ran such jobs on an idle 4-core virtual machine, in one trial:

| Job | 1 thread | 2 | 4 | 8 | Context switches a job at 8 |
|---|---|---|---|---|---|
| Reduce 500 records | 1.3 | 2.9 | 11.1 | 17.7 | 798 |
| Reduce 4,750 records | 4.2 | 7.6 | 23.3 | 32.9 | 1,446 |
| Index 4,750 records | 16.4 | 22.3 | 35.0 | 43.8 | 996 |

Beside three busy processes the factor at 8 threads was 1.6 to 3.3. So a backlog lowered the capacity that had to work it off. The pauses
above did not help, since operations of one class never paused for each other.

| Design | Slowest read after a partition at 15,000 records a second, on the fastest of three clusters |
|---|---|
| Pauses for urgent work | 22 s in the 7 s after it, and 35 s later |
| Every job has a thread, and waits for its turn on a condition with a timeout of 30 ms | 17 s, and 37 s later. Twenty waiters woke 600 times a second, and the jobs got a third of the reducer's CPU time |
| A job gets a thread only at its turn, a finishing thread takes the next job, and one timer replaces blocked jobs. Queues of 8 for small runs | 3 s, and 9 s later |
| Indexing ahead and progress counts get late deadlines, which a request for the same run advances. A short operation keeps its deadline between jobs | 0.35 s, and 0.9 s later |

The last three rows also include other changes, which the other entry lists, so only the first table isolates this one. Each row is one trial, and the last was a
good one: later trials of the final design on the same cluster gave 1 to 10 s for that partition.

A fixed quantum of 20 ms then starved the rebuilds of a takeover on a reducer that short operations kept busy: reads of 40,000 workers took 10 to 60 s
beside small ones of 1 to 5 s. A later quantum now lasts half as long as the job has waited for it. In a test with a simulated clock, a rebuild's share
rose from 13% to over 20%. On the machines, the noise between trials hid its effect.

That rule had a flaw, which `scenarios.memory_pressure` showed later: the wait included the quanta of the other long operations. With
three or more, each lengthened the others' up to the limit of 200 ms, and a small read waited for a whole round of six. The long operations now share the extension.

| Extension | Small reads, p99 | Small seals, slowest | Slowest full-size read | Slowest small read with a simulated clock |
|---|---|---|---|---|
| For each operation; the second trial had [larger chunks](cluster-comparison.md#second-pass-over-cold-comparisons) too | 1,016 and 1,827 ms | 929 and 1,605 ms | 4.3 and 4.8 s | 1,270 ms |
| Shared, and otherwise as in that second trial | 143 ms | 91 ms | 3.4 s | Under 300 ms |

The queues of 2 for small reads were a second limit. An operation holds its position while it waits for its replica, which took 20 to
120 ms under load, so they allowed about ten reads a second. With one job running at a time, they need to bound only memory.

Rejected by reasoning:

- Running short jobs on the event loop saves two context switches each, but 4,999 records of 9,000 IDs take seconds, during which no ping is answered.
- Least attained service, or a head start for new jobs, starves a large run under a steady stream of small reads.
- The earlier rule, a third of its speed for every operation, allows four runnable threads out of twelve.

The price is parallelism: two indexes were built side by side in 0.7 of the time, for 1.4 times the CPU. Only long jobs of one operation,
as in a comparison, still run in pairs. Kernels of over 50 ms run beside anything.
