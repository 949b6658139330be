# Seals and gates beside 100 reads a second

## Problem

Three nodes of 4 cores, one of them down, must seal and gate a run of 40,000 workers in 2 s while dashboards read 100 times a second.
About 23 of those reads reduce one of three growing runs, and 27 reduce a small run. A node had one reducer, which computes on about
one core, so all of that shared two cores.

All figures are single trials on a shared 32-core Intel Xeon VM with a load average of 10 to 32, and up to 12% of steal time. The method and the
index became faster between the trials, so few changes have a gain of their own here. The load is
`benchmarks.main_job --shape SHAPE --reads-per-second 100 --gates --node-down --metadata etcd --seconds 30`.

## The limit

Cores that each part used or would need, of 8, before the method's fits became cheaper and gates used stored summaries:

| | `single-task` | `realistic` |
|---|--:|--:|
| Ingress and replica processes at 9,300 records a second | 2.3 | 3.5 |
| Indexing and progress counts | 0.1 | 0.5 |
| 27 small reduces a second | 0.7 (27 ms each) | 1.5 (55 ms) |
| 23 large reduces a second, if each is computed | 2.4 (105 ms) | 7.5 (320 ms) |
| CPU seconds of a seal's reduce | 0.15 | 1.4 |
| CPU seconds of a gate whose baseline is not in memory | 0.55 | 4.8 |

A read waits for the round in progress and then for its own, so 0.5 s at p99 needs rounds of under 0.25 s, explanations included. `single-task` is within a factor
of two or three of that. `realistic` does not fit the cores, whatever the schedule. The command line's start adds 0.7 s to every gate.

## Using the cores

| Option | Outcome |
|---|---|
| Threads | [Multiply the CPU time](reduce-scheduling.md#one-operation-at-a-time) |
| A forked process for each read | Not built. The child's updates of the kept sums would be lost, and it would fault in its whole heap |
| A reducer for each core, chosen by hash | Not built. Two of three runs share one of eight reducers in 34% of all cases |
| A reducer for each core, and the least loaded one for each large run | Kept |

The assignment is an offset of the existing hash, so partitions and failover keep their rules. It is soft state in one reducer, and callers pass their cached
value to its successor. Dividing the memory budget by four would have partitioned a comparison of two `realistic` runs, so the reducers share it through counters.
The price is a heap for each reducer: a node of the default workload peaked at 2.5 to 2.9 GiB, summed over its processes.

## Work around the method

| Cost | Change | Gain |
|---|---|---|
| A read decoded the roster and compared two sets of strings | A hash table beside the index, which also serves progress counts | A count from the index takes 0.1 to 0.2 ms of CPU |
| An explanation read the whole run for the texts of 20 IDs | The index names the holders, and only their batches are read | Not measured alone |
| A run's index was built again from its archive, seconds after the seal | The index of the log is kept if its digest matches | Not measured alone |
| The seal's check of the stored IDs took 45 to 80 ms, after a reduce of 35 ms | Another reducer lists them, from the start of the seal | Median seal of means at 9,300 records a second: 215 ms, and 156 ms on a less busy machine |
| A slow call was hedged on an idle reducer, which rebuilt the index | Removed | Not measured alone. A reducer that answers pings and computes slowly now delays its runs |

## Priorities

- **All reads at niceness 5** starved the small ones: their median went from 0.11 s to 0.3 and 1 s, in trials that also confined them to half of the reducers. They share no work, so
  their queue only grows. Large reads merge when they wait, so only they kept the lower priority.
- **Yielding to every seal** was wrong. Each read's roster check counts as a seal, so a large read beside small ones got one turn in 2 s. Only large decisions count now.
- **The [throttle](failure-at-peak.md) of the reducers** was active for 58% of a `realistic` trial, and a baseline's index took 12 s for 2.3 s of CPU. A reducer is now exempt
  during a large decision. The one trial afterwards showed no gain: seals took up to 7.5 s against 9.4 s, and gates up to 45 s against 21 s, with every core busy.

## A warm standby

The first version had every run's second reducer index it and keep its sums too. We sent one `realistic` run at 4,000 records a second, without reads,
killed its root's node after the last acknowledgement, and sealed.

| | Rebuild | Standby |
|---|--:|--:|
| Seal | 3.0 s | 0.54 s |
| CPU seconds of all reducers before the failure | 4.7 | 8.6 |
| Resident size of the reducers with the run | 1.3 GiB | 2.3 GiB |

Only the standby meets 2 s for a run whose root dies in its last seconds. It nearly doubles the cost of every run, and CPU time is what the main job lacks, so we first kept the rebuild.

Once the method's cold path was cheaper, a standby needed no sums. Three rules then removed most of its cost: it exists only for runs whose rebuild is long, it uses only spare CPU time and memory, and it stops while a node is down,
because the run could not be sealed after a second failure. The same trial, twice each:

| | Rebuild | Standby without sums |
|---|--:|--:|
| Seal | 2.8 and 3.1 s | 0.83 and 0.89 s |
| CPU seconds of all reducers before the failure | 3.9 and 4.2 | 6.0 and 6.3 |

The node that assigns the roots can be the one that fails. Its successor then takes the offset from its own tailer's cache, or a new offset would pass over the standby.

## Why six seconds of CPU time took 46

Each job of the reducers was traced with its CPU time, its wait for a turn, and its wait for a core from `/proc/thread-self/schedstat`. One trial of `realistic` for each row, with the same method in all:

| Change | Slowest seal | Slowest decision | Slowest small seal | Lists, p99 |
|---|--:|--:|--:|--:|
| Before | 11.4 s | 34 s | 19 s | 6.2 s |
| The throttle restores the processes that it has throttled. Reads at niceness 5 and 12, advance reduces beside reads, indexes kept for a day | 2.6 s | 12.7 s | 9.6 s | 1.4 s |
| Lanes that are served in order. Decisions and counts at niceness 0, and never throttled | 3.4 s | 9.4 s | 1.1 s | 0.9 s |

- **The main cause was the exemption from the throttle.** A seal's thread waited 4.6 s for a core and ran 1.2 s. The supervisor listed the processes that it may throttle, and used that list to restore them too.
  A reducer that was throttled when its decision began had left the list, and stayed at `SCHED_IDLE` until the decision ended. The earlier trial of the exemption had shown no gain for that reason. Eviction, our guess, played no part.
- **Earliest deadline first becomes equal sharing in a backlog.** A read that had waited 0.2 s had an earlier deadline than a new seal, and after each quantum all operations took turns. A small seal of 54 ms took 1.4 s, and
  all reads of a backlog ended as late as the last. Deadlines now belong to lanes, and a lane runs its first operation to its end. That seal takes 87 ms.
- **Refusal came after the fact.** A queue refused reads once its first had waited 2 s, by when it held 15 s of work. It now estimates the wait, and also refuses those whose wait a gate has lengthened.
- **Niceness by thread** needs no privilege, as threads only ever raise it. A thread inherits its creator's, so the threads of reads start no others, and the kernels' extra threads have a pool for each value.
  We did not pause the reads of the node's other reducers during a decision: `single-task` has cores to spare, and its reads would miss 0.5 s for nothing.
- **With no expiry, memory is always full,** and each reducer would evict its own last idle index, which can be the run that has just been sealed. The reducers now publish the rank of their first victim, and only the highest evicts.

## Declared runs

One traced trial of `realistic --declarations` for each row, at a load average of 40 to 60. The target of 2 s is not met, and the reads of large runs take 20 s at p99.

| Change | Slowest decision |
|---|--:|
| Placeholders are indexed with a run's first record, and missing cells are counted incrementally | 8.1 s, from 19 s |
| A read with many records to sum keeps niceness 2, and yields to an advance reduce of its run | 4.7 s |
| Indexing has no slack, the last quarter of a run counts stored records, and roots are spread by their successors too | 4.7 s |

- **A read at niceness 12 held the lock of the sums** that the seal needed. The second row ends that priority inversion.
- **Counting missing cells** at each call took 9.9 s of `count_rows` in a trial, and takes 3.2 s now. A status takes 14 ms instead of 28.
- **The last row shows no gain in one trial.** We kept it because three runs shared a reducer after a node's failure in all 660 enumerated cases, and now do in 117.
- **`SCHED_IDLE` for the threads of reads** gained little, and was not adopted.
- **A job's arguments are released before its result is delivered.** Otherwise a thread of low priority kept an evicted index in memory.

## Reads around a decision

After the changes above, `realistic` decided in 1.8 s on eight reserved cores, and the median large read took 0.9 s. Its p99 of 5 to 6 s came from the schedule again.
These were the cores in use, from one traced trial:

| Ingress | Replicas | Archivers | Indexing | Large reads | Advance reduces | Small reads and seals | Large decisions | Reducers' event loops and other work | Idle, or in the kernel for others |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2.0 | 1.0 | 0.2 | 0.5 | 1.4 | 0.15 | 0.8 | 0.15 | 1.0 | 0.8 |

Each row adds a change to the previous one. Values are single trials in their order. The nodes' cores were reserved, and the disk and the generator's cores were not.

| Change | Read p99, s | Refused reads |
|---|--:|--:|
| Before | 5.2, 7.1, 3.2 | 73, 106, 31 |
| No advance reduce while the run has a poll | 2.3 | 17 |
| Waiting polls move to the seal's records, and a reduce of older records stops | 2.0, 2.0 | 9, 8 |

One further trial of each of the last two rows had a p99 of 17 s. In the first, other processes took a fifth of the nodes' cores. The second ran beside a compilation. We did not count them.

- **Advance reduces fed themselves.** Polls yield to one, so the sums that they keep current fell behind, and the next one was due. It answered no poll, because the tailer's records need not be durable.
  The price: a run that is polled without pause, and only with other `fixed_kinds`, reaches its seal without sums.
- **A poll that was in progress at the seal** waited for the seal, the summary and the comparison, and then moved the sums back to its records. Every later poll of the run waited behind it, although
  most asked for the result that the seal had just computed. The seal's selection is durable on a majority, so it may answer them.
- **Small reads yielded to the seal's listing of stored IDs,** which runs in their reducer and counted as a large decision. They waited up to 0.5 s for a job that is not on the seal's critical path. Not measured alone.
- **A read built indexes at niceness 12.** In a declared run, one held the lock for 2.6 s while it added the placeholders in 0.7 s of CPU time, and the index was behind until the seal.
  At niceness 2, the slowest decision of `realistic --declarations` went from 3.3 to 1.9 s and the read p99 from 7.7 to 4.4 s, in one trial each.
- **A list audited the store twice.** The search reads only the witnesses' disks, and the audit after the read covers all that the first one did. An old store that is in place only for the read
  passed both, and the anchors catch it either way. Finding the runs went from 151 to 85 ms at the median, and from 460 to 227 ms at p99. The simulator passed 2,000 new seeds.
- **Each read of a declared run sorted its records twice** to name a worker without planned tests. Only new records are checked now: a roster's status takes 7.4 ms instead of 10.8.

### Options that lost

| Option | Numbers | Why not |
|---|---|---|
| A decision's metrics and imputed ends in three threads (`experiments/threaded_metrics.patch`) | On four idle cores, a result took 275 ms against 296, and a summary 250 against 434. Both took a fifth more CPU time | The summary already ends at about the time at which the command line has started, and the cores are not idle |
| A read computes only the metric that it names | Not built. It saves a third of a slice, but a round also has a read of the whole result with a probability of 70% or more, which needs all metrics. We estimate a tenth of a round | `metrics` is documented to have all of them |
| One query for all waiting slices | Not built. A round has 0.6 to 2 slices, and the other reads of a round already share its fits | |
| The standby serves reads, in alternating rounds | Not built. It would shorten the wait from two rounds to one and a half, for twice the CPU time | There is no standby while a node is down |
| Small runs move to the node with fewer large ones | Not built. Two of three large runs share a node, and get about 0.7 of a core each | A small run's index would move with the load |
| Indexing placeholders at the run's creation | Not built. They take 0.7 to 0.9 s, and listing the roster's workers 0.3 s, so a declared run's first reads wait 1 to 2 s | The root would be [chosen at the wrong time](planned-rosters.md#faster-creation) |
| A gate command without Pydantic, which Typer loads | 140 ms of its start | It would replace Typer's private modules |
| Faster seals of means | Of 130 ms, the method is 83, indexing and sorting 25, and the commit 15. No function has a tenth | No single cost was worth a change |

**Wrong guess: the remaining time is overhead around the method.** The reducers' event loops take 0.5 of a core, garbage collection 1% of every process, and no peer call has over 2% of the cores.
A read waits for the round in progress and then for its own, so 0.5 s at p99 needs a round of under 0.25 s on a shared core. Only a cheaper method gets there.
The nodes stay near saturation: in two later trials, in which the host or other processes took a tenth of their cores, the p99 was 4 s again. [The release's trials](decision-time-trials.md#release-050) had 2.8 to 5.2 s.
