# Runs on several groups

## Problem

An open run stayed on the group of its creation. In the skewed mix, 30 machines gave 60-70% of ten independent
clusters, because a group with three or four busy runs saturated while others idled ([scale-out.md](scale-out.md)).
One run could not exceed one group's rate, and a drain waited for every open run's seal.

Of a record's cost, ingress takes about 45%, the replicas 30% and the reducers 20%. The ingress share follows the
client's URL, so moving storage alone moves less than a third of the work.

## Where the work goes

| Option | Outcome |
|---|---|
| Every run on every group | Not built. Each ingress would serve all 264 runs of 99 nodes, so a batch would hold about one record, and every read would need every group |
| A fixed number of groups for each run at its creation | Not built. Six of eight runs are quiet and would pay for it, and a static model gave 64% for random groups |
| Redirects | Not built. The node has received the body by then, and `curl` does not follow them by default |
| Clients poll the run's description | Not built. It counts the run's workers, a submit token cannot read it, and a poll a second is too late |
| Each ingress appends to the stream on its own node, and a header names the nodes | Chosen. It costs nothing until a run has moved |

## The protocol

A run is a set, so a second stream needs no order with the first. Three things needed an argument.

**A cached run must not hide a stream.** Reads use no etcd. The first idea was that the confirmation of the new value
suffices, since a majority of each stream witnesses it. It does not: a replaced disk witnesses before it has told its
peers its epoch. The new `a` and `b` then confirm the stream, while the old `a` and `c` serve a read without it. So a
new stream is announced like a fence: read the epochs, list a majority that is caught up, and only then route to it.
That takes a second commit. `test_replaced_process_cannot_hide_a_stream` is that trace.

**A stream that closes while its run is open** races with the seal, which may choose another batch set for it. The
close commits only while the run is open, and the seal checks that the final streams are those that it reduced.

**`auto_seal`** was triggered by one replica's count. Now any change of a stream makes its replica add up all streams'
counts, so the stream that changes last sees the total.

## One archive or several

| Option | Outcome |
|---|---|
| Merge at the seal | Not built. A sealed run would look as before. But a drain must archive a stream of an open run anyway, so both kinds of archive would exist, and one group would build the whole archive |
| Copy a leaving stream's batches into its successor | Not built. It is a second way to move data, with its own recovery |
| Each stream has its own digest and archive | Chosen. Building, copying, scrubbing and moving archives are unchanged, and their work spreads. Reads already had to unite streams |

The cost: a spread run's records need one intact archive of each stream, and the seal computes a digest for each.
An archive names its part, so that pooling one alone reports a gap.

## The reduce

The plan was to shuffle evidence by hash to partitions on all groups. Each partition decodes every batch, so twelve
partitions would cost four times as much as three, and a real shuffle must split coded batches. Instead the first
stream's reducers copy the other streams' batches, at about 7 us a record and partition, copy included. The balancer
charges that group 15% of the run's rate (at first a quarter), and so takes all ingest off it when one run fills the cluster.

One run of 1,000,000 workers, on nodes of one core of a quiet machine, one trial each
(`benchmarks.main_job --single-run --workers 1000000 --read-interval 0`):

| Nodes | Offered | p99 | Seal | CPU a record |
|---|---|---|---|---|
| 3 | 28,000/s | 29 ms | 2.3 s | 77 us |
| 12 | 84,000/s | 33 ms | 2.5 s, verified | 90 us |

Neither was saturated, so the ratio of the limits is not measured. By CPU time they are about 39,000/s, and 137,000/s
for the nine nodes that ingest. On a busy machine, the 12 nodes sealed in 5.1 s after 75,000/s.

### On 12 machines

Machines of 2 cores, as in [load-estimates.md](load-estimates.md#method). One generator's tunnel carries only 25,000 records
a second, so ten filled the run (`--shard-count 10 --connections 40`). With 64 or more connections each, an overloaded
group refused requests, the generators repeated them at once, and it served under 10,000/s.

| Machines | Offered | Served | p99 | Seal |
|---|---|---|---|---|
| 3 | 20,000, 20,000 and 21,000/s | 19,400, 19,600 and 21,200/s | 0.8 to 3.1 s | - |
| 12 | 40,000 and 44,000/s | all | 135 and 201 ms | 11.4 and 13.0 s, after nine refused seals of 0.25 s each |
| 12 | 50,000/s | all | 0.5 s | 9.5 s |
| 12 | 58,000/s, twice | 56,600 and 57,100/s | 3.0 and 1.9 s | 14.0 and 11.7 s, with one refused seal and its 0.5 s pause |

All five results were verified. **Saturation is 2.8 times one group's, against a target of 3, and the seal misses its 3 s.** Three
groups ingest and the fourth reduces, so 3 is also the limit of this design: adding the fourth group to the route gained
little. In the seal at 40,000/s, the root's reducer used 0.6 to 0.7 cores for 11 s, the other two 0.1 to 0.3, and nine
machines none. One process thus does most of the work, on a machine that is slow to touch new memory, and waits for the rest.
[large-seals.md](large-seals.md) has its profile, and the changes that brought it to 1.9 to 4.5 s.

### Changing the members

Twelve machines took 16,000 records a second for 120 s. Three joined at 45 s; one was drained at 74 s, stopped at 100 s
and removed at 106 s. Trials 1, 3 and 4 verified their 64 results, and in them a new node had 9 to 12 archives within 30 s.
The verification of trial 2 was not read.

| Trial | Failed attempts | p99 of the generators | The drained node after 6 s; after 25 s |
|---|---|---|---|
| 1 and 2, which began before the nodes were up | Creations before the load, and 45 refusals | 38 to 71 ms | Empty, and 7 open runs; empty, and 2 archives |
| 3, likewise | Creations before the load | 44 to 46 ms | Empty |
| 4 | None | 90 to 150 ms | 5 archives; 3 archives |

In trial 4 one peer took over 25 s to copy three archives, probably because a congested log
[defers them](long-trials.md). Stopping the drained node before it was empty lost nothing.

## Moving or spreading

`experiments/balancing_policies.py` runs the planner on the skewed mix without noise. With the first planner, the mean load
over the busiest node's was, as the median of all intervals:

| Groups | Static | Move only | Move and spread |
|---|---|---|---|
| 4 | 68% | 90% | 92% |
| 10 | 58% | 85% | 90% |
| 33 | 50% | 73% | 74% |
| 333 | 38% | 64% | 66% |

From 33 groups on, some group has always just received a busy run, whatever the planner does.

`benchmarks.scenarios.scale_out`, 21 nodes of one core on a quiet machine with one disk, 12 s, one trial a value:

| Policy | Offered | p99 | Refused attempts | CPU a record |
|---|---|---|---|---|
| Seven independent clusters | 168,000/s | 147 ms | 0 | 104 us |
| The same, as the machine's first trial | 147,000/s | 3.2 s | 51,462 | 128 us |
| Static | 125,000/s | 92 ms | 2,848 | 116 us |
| Move only | 125,000/s | 63 ms | 0 | 125 us |
| Move or spread, whichever balances best | 125,000/s | 131 and 123 ms | 2,156 and 0 | 139 and 133 us |
| The same | 143,000/s | 1.5 s | 215,023 | 133 us |

The model was wrong to favor spreading: it has no cost for smaller batches. An earlier trial on 12 nodes gave 81 ms with
spreading, 299 ms with moves only and 1,057 ms without either, but its 128 connections favored spreading (see below).
Only spreading lets one run exceed a group, so the planner now moves first, and adds a group to a run only if no move
relieves the busy group. `--max-run-groups 1` is the simpler design. On separate machines, with the
[forecast](load-estimates.md):

| Policy | 30 machines at 6,800/s a group: p99; moves | 99 machines at 6,000/s |
|---|---|---|
| Static, placed by count | 180 ms, and 3,078 refusals; 0 | not measured |
| Move only | 88 ms; 5 | 76 ms; 29, in a quieter period |
| Move, then spread (three trials) | 73 to 106 ms; 12 to 15 | 93 to 102 ms; 42 to 57 |

On this mix, where no run exceeds half of a group, spreading gains nothing measurable, and one trial on 99 machines suggests
that it costs something. It stays the default for the run
that does exceed a group, which it takes from 20,000 to 57,000 records a second.

On 12 nodes of a busy machine, the earlier planner gave 71 ms at 72,000/s, and four independent clusters 65 ms at 84,000/s.

### The first trials on 99 machines

Machines of 2 cores, 33 generators, 160 connections a node, 15 s, `--balance-above-rate 3000`, one trial a value, all
results verified. This was the planner that spread as readily as it moved. Values are the median p99 of the generators.

| Offered to each group | 33 clusters | One cluster |
|---|---|---|
| 3,000/s | not measured | 52 ms |
| 4,500/s | 43 ms | 77 ms |
| 6,000/s | 55 ms | 175 ms; about 2,700 failed attempts |
| 7,500/s | 78 ms | 280 ms; about 8,900 failed attempts |
| 12,000/s | 10,500/s served | 10,200/s served, with 48 connections |

So saturation is 97% of the control's, and **the rate at p99 <= 100 ms is about two thirds of it, against a target of
85%.** A trial had 240 to 330 moves. Each took 0.3 to 0.75 s, against 0.05 to 0.3 s on one machine, with etcd above one
core, so a new busy run overloads its group for up to a second. The machines also differ twofold in speed, and the
planner equalizes rates. [load-estimates.md](load-estimates.md) has what followed.

## What failed

- **128 connections to a node.** With acknowledgements of 23 ms they carry 5,500 records a second. Three trials at
  74,000/s collapsed to a p99 of 2 to 7 s, and the control at 72,000/s did too, with idle cores. The first suspect was
  the balancer, and those trials, which compared intervals of 0.1 and 0.2 s, show only that 0.1 s moves runs 2.4 times
  as often.
- **Hedges sized by the first stream.** It is nearly empty once the run has left it. During the seal of 1,000,000
  workers, two idle reducers rebuilt the root's index, and the seal took 11.3 s.
- **A stalled group looks idle,** since the balancer sees stored records. One trial moved three runs to one group within
  half a second. A run's rate now falls by at most 10% an interval. That change was not measured alone.
- **A plan that visited each group once** left one run on two of four groups for another second.

## Checks

Random seeds route runs to random groups, evacuate streams and run the balancer. About 2,500 seeds
found no violation. One more, after other changes, did: an evacuated stream that the seal had closed had no record count, so
once it was archived a racing seal reported a run without records. Six planted bugs each fail a script, and three of them were also searched for: 2, 7 and 7 of 60 seeds found
them. The fault test on six nodes ran 55 faults over 173 sealed runs, 95 of them on several groups, without a violation.

## Limits at 1,000 nodes

- **One balancer.** It would send 2,700 requests a second and plan for 30 ms of every 200, on a replica's event loop, and
  each forecast would list 2,700 runs. It needs its own process, or one for each set of about 30 groups.
- **etcd under load.** Its three machines used 0.7 cores each for 30 busy nodes and 2.2 for 99, tunnels included, and 1.9
  for the control, which moves no run. So nearly all of it is [checkpoints](control-plane.md#limits-at-1000-nodes), and
  1,000 nodes would need about 20 cores on each member. This is the first limit: it already doubles the time of a move.
- **Changes.** The model gives 70 a second, each with two commits, two confirmations and a read by every ingress of the
  run. etcd takes that, but it grows with the cluster.
- **Reaction time.** A new busy run overloads its group for 0.4 to 1 s. Among 333 groups some group is always in that
  state, although the share of records that it affects stays the same. The forecast avoids it only when runs end in
  waves; otherwise it takes a rate declared at creation.
- **One run** is reduced by one group, and its root by one process: about 130,000 records a second.
- **Groups are as slow as their slowest node.** Weights move runs off such a group, but each node still gets a third of its
  group's requests, and a slow disk is invisible to them.
- **Joining nodes** take single copies of archives, which multiplies the sets of R disks whose loss destroys one.
