# Estimating and forecasting load

## Problem

Runs could [move and spread](runs-on-several-groups.md), but the skewed mix on 99 machines reached only two thirds of
independent clusters' rate at p99 <= 100 ms. The target is 85%. On 30 machines at 8,000 records/s a group, the same
balancer gave p99 477 ms, on machines that had only just started.

## Method

Virtual machines of 2 cores, one generator for each three, and three more for etcd (of 2 cores for 30 machines, and 6 for
99). Their network is tunnelled on their own cores, with round trips of 2 to 3 ms. They differ up to twofold in speed, and
the hypervisor took up to 0.6 of a machine's 2 cores. The control is 3-node clusters on the same servers, each with an
etcd of one member. Its trials alternate with those of the one cluster. A trial is
`benchmarks.main_job --connections 512 --on-demand --warmup-seconds 4 --seconds 30` on each generator. Rates are records
a second for each group, and p99 is over all generators' acknowledgements, unless it says otherwise.

The warm-up matters. All first runs are created before any record, so their places are blind, and p99 was 0.3 to 0.9 s in
the first second of most trials, against 0.1 to 0.3 s in the control.

## Result

Each value is one trial's p99 in ms. In brackets is the median of the generators' own p99, which one bad machine does not
move. All 686 sealed results of the 30-machine rows, and all 4,023 of the first three 99-machine rows, were verified.

| Machines | Control: rate; p99 | One cluster: rate; p99 | Ratio of rates |
|---|---|---|---|
| 30 | 8,000; 81, 361 and 262 (69, 84, 86) | 6,800; 84, 73 and 106 (82, 70, 98) | 85% |
| 99 | 7,000; 92, 77 and 90 (70, 61, 65) | 6,000; 102, 98 and 93 (90, 92, 88) | 86% |
| 99, later and quieter | 7,700; 91 (68) | 5,500; 78, 73 and 69 (75, 63, 65) | 71% |
| 99, first trial | | 5,000; 88 (76) | |
| 99, with 20,000 idle open runs and a machine lost | 7,700; 183 and 137 (72, 80) | 6,600; 268, 132 and 101 (156, 114, 88) | 86% |

**Thirty machines are at the target, and 99 are near it but not shown to meet it.** At 85% of the control's rate, two of
three trials held 100 ms at each size. On 30 machines the control held it once, because one of its groups stalled. On 99 it
also held it at 7,700/s, and against that the ratio is 78%. No search found either side's exact limit, and the hosts' load
moves both by more than this margin.

The last row is spoiled: the machine was lost during it, and up to seven generators hung, probably in calls to that machine,
or reported late. The results of 16 generators were verified.

## What each change gave

On 30 machines, one trial a value. A repeated trial differed by up to 30 ms, so the moves are the steadier figure. They
are counted after the warm-up.

| Step | Rate | p99 | Moves | Control |
|---|---|---|---|---|
| Averaged rates alone (20 s) | 6,000 | 77 ms | 11 | 60 ms |
| With weights and a first forecast (20 s) | 6,000 | 81 ms | 17 | |
| Averaged rates alone (20 s) | 8,000 | 1,497 ms | 37 | 88 ms |
| With weights and a first forecast (20 s) | 8,000 | 143 and 153 ms | 38 and 33 | |
| The forecast omits ending runs | 7,000 | 123 ms | 31 | 68 ms |
| The same without weights | 7,000 | 121 ms | 28 | |
| Busy nodes count as healthy | 7,000 | 126 ms | 39 | 66 ms |
| Imbalance 1.2 and gain 10%, instead of 1.1 and 5% | 7,000 | 87 ms | 19 | |
| Imbalance 1.3 and gain 15% | 7,000 | 127 ms | 15 | |
| One placer decides | 7,000 and 7,500 | 86 and 98 ms | 18 and 14 | 93 ms at 8,500 |

So the tolerance gave the clearest gain. The weights showed none by themselves at moderate load, and were not measured
alone near saturation, where they and the forecast together prevented a collapse. They are kept because a group with a
slow machine caused the control's worst trials. The final tolerance is 1.15 and 8%: 1.2 would cap throughput at 83%.

- **Averaged rates.** The old estimate was the maximum of a sample and the decayed estimate, so the backlog after each
  stall looked like a new busy run. Now a stall and its backlog cancel, and only a threefold rise restarts the average.
- **Weights.** A node's weight grows with its CPU use above the mean, steal time included. CPU time a record would be the
  obvious measure, but most of it is fixed: a node used 1.08 cores at 5,000/s and 1.28 at 8,000/s. Nodes that share one
  machine's CPUs get equal weights. With an average over 4 s, one large run gained and lost its fourth group every 3 s;
  with 10 s, it changes once or twice in a trial.
- **The forecast.** Placing by current traffic had [failed](scale-out.md#options), because it describes runs that are about
  to end. `expected_workers` tells which those are.

## The forecast in a model

`experiments/balancing_policies.py` gives the share of the load that is on groups above 1.25 times the mean, and the
moves a second. For waves, its first runs start together, as in the benchmark.

| Groups; runs end | Open-run count | All runs that end within 3 s are omitted | The run that ends next is the predecessor (chosen) |
|---|---|---|---|
| 10; in waves | 2.6%; 1.2 | 1.5%; 0.8 | 0.2%; 0.2 |
| 33; in waves | 2.6%; 3.9 | 1.7%; 2.9 | 0.2%; 0.8 |
| 10; at random times | 4.7%; 2.0 | 4.3%; 1.9 | 4.1%; 1.9 |
| 33; at random times | 5.1%; 7.5 | 4.5%; 6.8 | 4.9%; 7.5 |

**It helps little when many runs end at random times.** One wrong match then shifts all later ones, and the new run's rate
is that of another slot. It does nothing for a run that sends more than 5 s after its creation. On the machines, the
chosen forecast left about as many moves as the simpler one, probably because changing weights cause most of them.
With runs of 28,000 to 50,000 workers, which leave their waves, 30 machines gave 79 ms and 20 moves at 6,800/s.

## What failed

- **A forecast that faded a run over its last 5 s.** A run that was about to end still counted 40%, and half of the new busy
  runs had to move.
- **Hedged placements.** A loaded placer misses a 20 ms hedge, so two or three placers answered one wave, and each filled the
  same idle groups. A hedge now waits 0.2 s, unless the first placer has been silent.
- **Asking for loads only at a creation.** After 10 ms, nodes that had not answered counted as unhealthy. The placer now asks
  each second while it gets forecasts.
- **The benchmark's connections.** A generator opened 512 to each node that a run moved to, in mid-load, and 33 generators
  exceeded a node's 16,000. That probably caused the failed attempts of the first trials on 99 machines.
- **The busiest node alone as a group's load.** Overlapping groups of four nodes all tie, and the new node got no run.

## What remains

- **A run's first submission** at each ingress reads the run from etcd and its witnesses. The median was 35 to 70 ms, against
  20 ms in the control, and every move adds three such reads. The run's nodes could be told in advance.
- **A move** takes about 18 round trips: 0.25 s on 30 machines and 0.45 to 0.6 s on 99, where
  [checkpoints](runs-on-several-groups.md#limits-at-1000-nodes) keep etcd busy.
- **A moved run's seal** takes 0.3 to 0.45 s instead of 0.2 s, and its reducers copy the other group's batches. The worst
  seconds of a trial are those of the seals and their archives, in the control too.
- **A rate declared at creation** would make placement exact for any timing. It was not built.
