# Control work that follows changes

## Problem

Every replica listed all active runs twice a second and surveyed all its streams once a second. Each creation listed
them again and conflicted on one key. A page by time read every run, and so did every start. Every node listed all
nodes twice a poll, from the first etcd URL.

## Figures

`benchmarks.scenarios.{idle_cluster,creations,run_cycles,stored_runs}`, etcd 3.4.23 with three members and
authentication. Nodes, etcd and callers shared 18 CPUs of one machine whose other 14 were busy. The first column
and the stored runs had no CPUs of their own, at a load average of 20 to 40. Each figure is one trial, and the
same code varied by a factor of 1.6 with that load, so only large ratios mean much.

| | Before | After | Target |
|---|---|---|---|
| Idle open runs: cores of a node; of etcd | 0.28; 0.53 with 2,000 | 0.02; 0.20 with 10,000 | 0.1; 0.5 |
| Creations a second, 3 nodes | 144 with 2,000 open | 566 and 907 with 10,000 | 500 |
| Creations a second, 30 nodes | 48 with none open, 50 callers | 486 with 10,000, 100 callers | 500 |
| Burst of 500, on 3 and 30 nodes | 10.3 and 2.8 s | 0.3-0.5 and 0.6 s | 2 s |
| Median creation on 30 nodes, without and with a silent node | 63 and 557 ms | 26 and 42 ms | equal |
| Median 404, likewise | 8 and 9 ms | 8 and 9 ms | equal |
| Tiny runs a second, sealed; archived | 53; 46 | 119-165; 111-160 | 300 |
| Idle cores of the busiest etcd member | 0.90 at 30 nodes | 0.17 at 30; 0.20 at 99 with 4,400 open runs | 0.2 |

"Before" already has home groups. The silent node is the one that places runs, which is the worst case.

With 1,000,000 sealed and 1,000,000 deleted runs, on 3 nodes and one etcd member:

| | Measured |
|---|---|
| Median page of 100 by ID, time, one label or state; by a rare prefix; by two labels | 49-53 ms; 60 ms; 98 ms, at most 131 |
| Restart after a kill, until ready; until the archives are checked | 4.7 s; 90 s |
| etcd; a node's copy | 2.6 GiB of the documented 8; 3.5 GiB |
| First copy of all runs to a node | 16 minutes |

The archives were hard links to 34 files, and the page cache was warm.

### On separate machines

Machines of 2 cores with round trips of 2 to 3 ms, as in [load-estimates.md](load-estimates.md#method). etcd has three
members and no authentication. Creations are three trials of 6 s with at least 10,000 open runs; the rest is one trial.

| | 30 machines, at first | 30 machines | 99 machines | Target |
|---|---|---|---|---|
| Creations a second, 50 callers | 259, 240, 241 | 339, 409, 429; 651 with 150 callers | 499, 471, 576 | 500 |
| Burst of 500 | 0.8-0.9 s | 0.6-0.7 s | 0.9-1.1 s | 2 s |
| Median creation: all up; the placer silent; another node silent | 72; 98; 76 ms | 52-58 ms; not measured | 60-68; 81; 70 ms | equal |
| Median 404, likewise | 27; 32; 26 ms | 24 ms | 28-32; 32; 31 ms | equal |
| Cores of the busiest etcd member: no run; 10,000 idle open runs | 0.12; 0.14 | | at most 0.28 | 0.2 |
| Cores of all members with those runs | 0.34 | | at most 0.73 | 0.5 |
| Distinct groups | 10 | | 33, among 1,000 runs | stable |

The last two etcd figures of 99 machines are bounds only: about 20,000 runs were open, one machine was lost, and a few
generators had not finished. So that size is not shown to meet either target.

A creation is bound by latency: it waits for four requests to etcd in turn, and each of its six witnesses makes one more.
Three changes, measured only together, gave the second column: a run goes to its home group if the loads are within 5%,
which halves the witnesses; the placer does not read the nodes if the caller has the same revision of them; and the reply
does not read them again. The 99 machines are faster, probably because their etcd had 6 cores a member instead of 2.
The next step is to overlap the first read with the placement.

## Requests to etcd

A request through the JSON gateway costs the three members 3 to 5 ms together, whatever it holds. So concurrent reads
share a txn of ranges, and concurrent commits a txn of nested txns, each with its own outcome. The protocol code did
not change. etcd makes all comparisons of a txn first, so commits that touch each other's keys go separately. The
gain of this change alone was not measured.

The first version flushed at the next iteration of the event loop, and a poll's reads, which start in nested tasks,
took three requests: 0.89 cores at 30 nodes. Waiting up to ten iterations, starting both polls together and capping
the cluster at 50 polls a second gave 0.41. At 99 nodes a poll is then 2 s apart, which delays only what a
confirmation failed to deliver.

**A wrong guess:** that `limit` bounds the cost of a range. etcd visits every key of the range in its index. With two
million keys, a page of 20,000 took over 5 s, each timeout hedged it again, and requests soon took a minute: the
scan never got past its first page. A scan now sends each page once, and bounds its range by the width of the last.

## Learning of changes

| Option | Outcome |
|---|---|
| Watch the runs | Not built. Every node receives every change, and SQLite and the simulator need a watch too |
| A range with `min_mod_revision` | Not built. etcd still reads every value |
| A notice for each of the run's nodes, in the commit | Chosen. It needs nothing new of the store, and outlasts a node's downtime |

An old process of a node could clear its successor's notices, so each clear compares a cursor key that the successor
has rewritten. The disk stores that cursor before etcd does, which also shows a disk that was rolled back within an
epoch. Any other disk starts without a scan.

## Placement

| Option | Outcome |
|---|---|
| All creations conflict on one key | Even, but 48 a second |
| Each ingress process caches the loads | Not built. Simultaneous creations choose the same group, and the load requests are quadratic |
| The better of two random groups | Not built. With eight runs a group, it is uneven by one or two |
| One replica places all runs, and callers hedge to the next if it answers no ping | Chosen. 1,336 to 1,359 runs a node on 30 nodes |

The first limit on open runs counted only the store, and a test of six simultaneous creations passed by luck of
timing. Admitted runs now count until the store has them.

## Lists

Indexes in etcd would have the cost of ranges above, and use its quota. Each home indexes its own copies instead, a
majority of each group names candidates, and etcd supplies their values. It costs two index entries for each label.

## Tiny runs: a miss

| Step | Cycles a second |
|---|---|
| Before | 53 |
| Shared requests, notices, one placer | 85-87 |
| The builder of an archive drives its copies: 74 calls a run instead of 147; no survey at creation | 110 |
| Shared thread hand-offs and directory fsyncs | 119, and 165 on a quieter machine |
| No search for holders before the first build, no second confirmation, guards sent once, two statements a table write | 176 to 208, of which 140 to 170 were archived; 169 and 160 before |

The last row includes other changes to the seal and the ingress. By themselves, on one machine of 8 cores that runs nothing
else, the archive steps gave 70, 78 and 72 instead of 68, 70 and 67. The other two were not timed alone.

No single cost dominates. On that machine a cycle takes 100 ms of CPU time: etcd 33, replicas 27, ingress 21, reducers 10
and archivers 5. It makes about 50 peer calls, 8 requests to etcd and 5 commits. A replica's largest items are handing over
the interpreter lock (20%) and creating files (12%). etcd's is decoding JSON (19%).

| Tried | Outcome |
|---|---|
| No archives at all, as the bound for packing them into shared files | 91 to 93 instead of 67 to 70: a factor of 1.35, where the target needs 1.5 or more |
| Waiting twice the usual latency, instead of 20 ms, before the next request to etcd | 61, 74 and 67 instead of 70, 78 and 72. Removed |
| 400 callers instead of 100 | 149 instead of 169: timeouts add pings and retries |

Reaching 300 would take shared archive files together with etcd's gRPC interface, or fewer commits.

## What the simulator found

- A former home settled a run from its cached copy forever, since it gets no further notice. Only replicas now do.
- One write of a witness held values of two histories, and its anchor covered only the newer. The lost run got 503
  while the status passed. The oldest value of a write is now an anchor too, and a request that finds a copy which the
  store lacks marks the store as stale.

## Limits at 1,000 nodes

- Checkpoints are now 0.3 s apart on every busy node, instead of 0.1 s for each node of the cluster. That is 3,300
  commits a second at 1,000 nodes, so peers would have to witness the positions.
- Polls would be 20 s apart, a list asks every node twice, and the placer asks every node once a second.
- A new disk, the weekly scrub and a recovery read every run, and a handoff every key.
- Notices leave deleted keys in etcd's index until a compaction, and a poll visits them. The trials lasted seconds,
  so five minutes at 500 creations a second are unmeasured.
