# Where the main job's time goes

## Method

```sh
python -m experiments.time_breakdown --shape realistic --reads-per-second 100 --gates --node-down \
    --metadata etcd --seconds 30 --decision-timeout 30
```

Commit 47fdd5b2, on an otherwise idle AMD EPYC virtual machine of 20 cores. Three nodes have four cores each, and one is killed. The load has the full size: 9,300 records a second
for three runs of 40,000 workers and 300 small ones. All traffic is on loopback, so a network's delay is not measured. The host withheld 1% to 6% of the nodes' CPU time.
Each cell has three trials, in their order, and all were verified against offline pooling. This machine differs from that of [the other trials](decision-time-trials.md), and 0.5.0 was not run on it.

## Phases

The job is a service, so a row has the times at which half, 90% and all of its requests had finished. A trial has only five decisions, so their 90% is the last.

| Phase, ms | Limit | Half | 90% | 99% | Last |
|---|--:|--:|--:|--:|--:|
| A sandbox's acknowledgement | 0.5 | 46, 63, 46 | 97, 180, 83 | 193, 403, 137 | 440; 2,512; 252 |
| A dashboard's read | 7 | 215, 302, 228 | 3,930; 5,736; 4,429 | 10,631; 15,827; 10,737 | 15,516; 20,097; 17,483 |
| The seal of a large run | 8 | 3,126; 3,702; 3,253 | | | 3,488; 4,518; 3,815 |
| Its gate, with the command's start | 14 | 1,542; 1,605; 1,527 | | | 2,251; 2,229; 2,018 |
| **Last record to decision** | 22 | 5,040; 5,512; 5,245 | | | 5,350; 6,089; 5,350 |

Of about 3,000 reads, 208, 451 and 292 were refused, and 0, 2 and 0 got no answer within 20 s.

**The limits** are computed from two probes of this machine: a synced write takes 0.4 ms, and one core reads at least 14.6 GB/s. An acknowledgement needs one such write, and 0.1 ms is
assumed for parsing and loopback. A large run has 25 million scores. At an assumed 4 bytes each, one pass takes 7 ms. A read needs one pass, a seal one pass and two writes, and a gate two
passes. Kept sums could avoid even those, so these are the limits of a design that reads the scores once. The decision takes about 240 times its limit.

## What the nodes did

These are the two running nodes over the whole load, from the kernel's counters. The ranges cover both nodes and all trials.

| State of the four cores | With 100 reads a second | Without reads: one trial, not verified |
|---|--:|--:|
| Computing in user space | 69% to 77% | 48% to 51% |
| In the kernel: sending, files and page faults | 18% to 19% | 17% |
| Idle while a disk write is pending | 1% | 3% |
| Idle otherwise | 3% to 8% | 26% to 30% |
| Withheld by the host | 1% to 6% | 2% to 3% |

| Process | Cores used | Threads that wait for a core | The same two without reads |
|---|--:|--:|--:|
| Reducers | 1.9 to 2.2 | 2.9 to 3.9 | 1.2; 0.3 to 0.4 |
| Ingress | 1.0 to 1.1 | 0.8 to 0.9 | 0.9; 0.3 to 0.4 |
| Replica | 0.6 | 0.7 to 0.8 | 0.5; 0.3 to 0.4 |

The disk took about 100 MB/s, at 0.2 to 0.4 ms a write. The nodes are busy, and wait neither for it nor for each other.

## Why the last were last

- **Reads:** more work, behind other work. The p99 of progress and lists is 0.6 to 1.9 s, and that of results, slices, metrics and explanations 9 to 19 s. Those run the method, and
  reducers yield to ingest and seals.
- **Seals** have no long tail: all are slow. Without reads they still take 2.1 to 2.3 s, with a quarter of the cores idle. In a profile of such a trial (`py-spy`, 50 samples a second),
  **`link_executions` had 616 of the 779 samples of `compute_result`.** It sorts the holders of rare tests and multiplies their sparse matrix. Release 0.6.0 added it, so that a
  [re-executed shard counts once](bugs/unequal-executions-count-several-times.md), and it is the likely cause of that release's slower seals and reads.
- **Acknowledgements** were slowest in the trial in which the host withheld 6%. The single request of 2.5 s was not traced.

A trial of 60 s was slower in every phase: decisions took 5.7 s at the median, 1,028 reads were refused, and a node reached 9 GiB.

## What stands in the way

Nothing was tuned. The nodes need less work, and not other coordination. The first candidate is `link_executions`, which starts from nothing at each read and seal, although its
input only grows. The second is the gate: without reads it takes 1.3 s, and was not profiled.
