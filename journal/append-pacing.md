# Pacing appends, and sharing the log

## Problem

At 50,000 records/s the three replicas took 31 to 36 us a record, and at 1,000/s the cluster took two to three
cores. Nine ingress processes each sent requests on their own clocks, and most requests had an fsync to themselves.

## Where the time goes

A replica at 50,000/s took 0.58 cores: 47% in the kernel and 40% in the interpreter. Writing to new pages took 14%,
`fdatasync` 15%, and receiving and sending 5% each. No Python function took over 3%. At 1,000/s a request with its
commit took about 360 us. The profile is flat, which suggests that each wakeup starts with cold caches.

A record has about 1,300 bytes in the log and 800 in the archive, on each of three replicas. At the disk's
[0.5 to 3.3 s of CPU a GB](replication.md), for overwriting and for extending a file, that is 3 to 20 us before any
request. The estimate of 2 us counted only the copies. So 10 us needs recycled segments, which runs of 10 s never reach.

## Design

- **A common tick.** Under load every process sends at the same multiple of 16 ms of Unix time, and a replica waits
  2 ms for the others. Without that wait, 1,000/s made 433 requests and 178 commits a second, and 50,000/s made 524
  and 128.
- **Only for independent clients.** A lone client never waits, and clients that wait for their replies wait only until
  their arrivals pause. Whether arrivals are spread out shows only while the queue waits, so concurrency starts a trial
  of 0.3 s, at most every 3 s.
- A request is encoded once for all replicas, a connection has one timer for all its calls, and a submission can be
  a buffer of many records.
- A replica evicts its copy of an archive from the page cache once it has verified it. This was not timed alone.

## Measurements

3 nodes x 4 cores, 10 s each, alternating on a separate 32-core machine. Both rates ran at the same time, on separate
cores and one disk. The first round is left out: at 80,000/s all three variants served under 23,000/s. The tick here
still lacked the last change below. Results at 80,000/s with three ingress processes were verified.

| Offered | Variant | CPU us a record: total | Replicas | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 1,000/s | Before | 1,949, 2,098 | 1,000, 981 | 5, 12 | 18, 31 |
| | Tick | 1,515, 1,411 | 605, 560 | 17, 16 | 29, 29 |
| | Tick, two ingress processes | 1,356, 1,394 | 553, 573 | 18, 17 | 34, 32 |
| 80,000/s | Before | 101, 105 | 21.5, 21.6 | 17, 30 | 50, 84 |
| | Tick | 100, 96 | 19.5, 18.1 | 30, 27 | 74, 86 |
| | Tick, two ingress processes | 92, 94 | 17.7, 18.2 | 42, 35 | 231, 100 |

**Two ingress processes** save 2 to 8 us at 80,000/s, but their tail was worse in every trial, and TLS handshakes need
all cores. The default stays at three.

**Wrong guess: always waiting for the tick.** The first version sent early only at 2 MiB of one run. At 100,000/s
on 3,072 connections its median was 107 ms. A connection has 31 ms for each cycle at that rate, and once all are in use,
a cycle probably rounds up to whole ticks. A request now leaves when 1 MiB has arrived.

Single trials of 6 to 9 s with that change, on a shared host, with other speed changes of this release. Only the
retry burst was verified. `experiments/group_commit` sets the tick and the size.

| Load | Variant | CPU us a record: total | Replicas | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 100,000/s | **16 ms, 1 MiB** | 77.5 | 16.8 | 15 | 46 |
| | 10 ms, 1 MiB | 84.1 | 18.7 | 15 | 44 |
| | 16 ms, 512 KiB | 86.5 | 20.0 | 14 | 45 |
| 1,000/s | | 1,209 | 474 | 13 | 25 |
| 9,300/s, `scenarios.open_runs` | 500 runs of only 186 records each | 798 | 302 | 18 | 36 |
| 50,000/s, 5 nodes x 3 cores | Replication factor 5 | 118.7 | 36.6 | 20 | 36 |
| 60,000/s, `scenarios.node_failure --fault pause --avoid-node` | Before the pause | | | 12 | 31 |
| | During it | | | 12 | 31 |
| 35,000/s, `scenarios.retry_burst` | The retries during seals | | | 10 | 58 |

The replicas miss their goal of 10 us. Half of what remains is the kernel's work for sockets, new pages and fsyncs.

## Exhausted pools

With 3,072 connections, a backlog makes the load a closed loop, and a remainder under 1 MiB waited for its tick while
no client could add to it. A process now sends once nearly all of its reused connections wait for a reply. Records a
second with 150,000 offered, in alternating trials:

| Rule | A separate, contended machine | The shared machine |
|---|---|---|
| None | 137,000; 142,000 | 119,000; 108,000 |
| At 75% of the connections | 126,000; 44,000 in a stall | |
| 512 KiB instead of 1 MiB, and at 75% | 124,000 | |
| **At 95%** | | 130,000; 128,000 |

**Wrong guess: 75%.** The last quarter of each cycle then left in requests of 32 records, which filled the four requests in flight.

## A longer tick at low rates

At 1,000/s, each of nine processes wakes for about 110 arrivals, 50 ticks and 150 replies a second, and the profile is
flat. A wakeup costs more on an idle virtual CPU: the cluster took 0.86 to 0.90 cores beside other work, and 1.1 to 1.2 on
reserved cores, both with the longer tick. `experiments/group_commit/sparse_tick.patch` uses every other tick below 250 records a
second for each process.

| Tick, alternating on reserved cores | CPU us a record | Ingress | Replicas | p50 ms | p99 ms |
|---|---|---|---|---|---|
| **16 ms** | 1,335; 1,454 | 661; 802 | 544; 561 | 13; 14 | 25; 25 |
| 32 ms | 1,119; 1,218 | 584; 623 | 418; 444 | 22; 22 | 40; 38 |

It saves 16%, still misses the goal of one core, and took p99 to 52 and 56 ms on busy cores, so it is not used. Two
ingress processes saved 23% in one pair of trials (1,061 against 1,372 us) at the same latency; `--ingress-count 2` suits a cluster that is never busy.

## Not built

- **Merging a node's appends in its replica.** A replica would still receive five requests a tick and send two,
  against nine, and every acknowledgement of the node would depend on one more process.
- **A dictionary that spans batches,** for slow runs. A batch would depend on earlier ones, which a replica or a union can
  lack, so streams would no longer be plain sets. With 500 open runs most batches hold one record and stay uncoded.

## Sharing

Before, one queue and one budget served all runs in arrival order. Now runs take turns in a request, a run with a full
[window](ingress-admission.md#a-noisy-run) in flight waits, and a run may hold only as many pending bytes as are still free.

The quota is enforced by the ingress, from a flag in the replicas' replies. If the replicas refused, a record could
be on a minority and later be sealed, and 413 promises that nothing was stored. The price is an excess of a few requests.

## Submissions that meet a fence

Sealers can select different unions, so the sealed set is fixed only by the commit that carries the result. Fixing
it earlier needs one more commit in every seal, and a way to undo that when an operator accepts a loss. But a batch
that a majority held *before its fence* is in every union. Each replica remembers that set, and a retry of its
records is acknowledged at once, without joining the seal. A batch that a sealer has written back does not count: the
simulator has the race in which it would. A new record that meets a fence still waits for the reduce.

## Why an etcd election delayed acknowledgements

A process's first submission to a run read the run from etcd, and so did every submission that met a fence. A node
that rejoins after a partition meets every run that was created meanwhile. This comes from reading the code, and a
simulator test with a silent store confirms the first path; it was not traced on separate machines. After 50 ms the
process now asks the run's home group, and accepts an open run that a majority holds unchanged.
