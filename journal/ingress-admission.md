# Admission at the ingress

## Problem

At three times its capacity, a cluster should serve 90% of that capacity at a p99 of 250 ms and refuse the rest at
once. One run must not delay the others. The first release refused only by buffered bytes: it sent no 429, and p99
was 19 s.

The figures are single trials on the machine of [the fast path](ingress-fast-path.md). `scenarios.overload` ran three
nodes on one core each, so that the generator could offer three times their capacity. They serve 29,000 records a
second without a refusal at p99 97 ms.

## Design

Ready sockets wait in one queue, and each run gets a quantum of 2 ms in each pass over it. A burst only waits. The
queue is *standing* once its delay has exceeded 40 ms for 0.5 s, as in CoDel. Then any submission that has waited
100 ms is refused, and so is, without a wait, the excess of a run whose deferred requests are 80 ms behind. A refusal
reads the request and does not parse its body. The next table was measured with 15 and 30 ms.

| Rule | Offered | Connections | Served | p50, p99 | Refusal p50 | Slowest `/readyz` |
|---|---|---|---|---|---|---|
| Only the 100 ms limit, once the queue stays non-empty | 75,000 | 9,000 | 27,400 | 947, 4,990 ms | 929 ms | 324 ms |
| Also the excess at once | 80,000 | 9,000 | 28,700 | 129, 816 ms | 149 ms | 294 ms |
| **The same** | 90,000 | 40,000 | 19,800 | 140, 849 ms | 129 ms | 623 ms |
| With an adaptive quantum; clients give up after 2 s | 90,000 | 40,000 | 17,100 | 63, 281 ms | 73 ms | 751 ms |
| With an adaptive quantum | 36,000 | 40,000 | 29,200 | 26, 169 ms | 70 ms | 332 ms |

Other parts of the system changed between the rows. With 9,000 connections, requests also waited for a connection in
the generator. Under the first rule a refusal held its connection as long as a served request, so that wait grew
without a bound. In the third row, p99 was 183 to 222 ms in each second but the first and the last. The last included
the generator's final retries, which now start after the timed part. No client of the fourth row gave up.

The adaptive quantum shrinks to 0.25 ms while a pass takes more than 30 ms. It halved the medians, but served 14%
less, and the fixed quantum already keeps the steady p99 under 250 ms. It is in
`experiments/http_layers/adaptive_quantum.patch`.

## Why 90% is out of reach

A refusal still costs an event, a `recv` of 13.6 KB and a `send`: about 14 us, estimated from the ingress's CPU time in
the third row. If a record costs `c` and a refusal `r`, the fraction of capacity served at three times the load is
`(c - 3r) / (c - r)`. With `c` = 100 us that is 67%, and 68% of 29,000 was measured. 90% needs `r` below 5 us, less
than one loopback `send`. Every gain in `c` makes this fraction worse. The generator ignores `Retry-After`; clients
that honour it lower the offered rate, which is the only way to 90%.

## Refusals that displace the work

The profile of a refusal, on 13,333 connections of one process: `send` 10.1 us, of which 5.8 are the client's side of
loopback TCP; `recv` 2.8, of which 1.2 copy the body; epoll and the head 1.3. Discarding the body with `MSG_TRUNC` needs a
second call and could save at most that 1.2 us, so it was not built. A record now costs about 80 us, so 90% needs 3.8 us.

A worse fault appeared with clients that retry at once. Once every request in the queue has waited 100 ms, all are
refused, and their retries keep the queue that long. One overloaded node served 1,230 records a second.

Single trials on three nodes of one core and 40,000 connections. On 768 connections, which cause no refusal, the nodes
served 36,800 and 42,300 a second in two trials; the capacity varied with the host's other load.

| Rule | Eager retries at about 42,000/s | One attempt, at about 100,000/s |
|---|---|---|
| At most 4 refusals for each served request | 27,700, at 45,000/s | 20,500 at p50 1.1 s: the bound is reached, and requests wait |
| At most 6 | 11,500 | 24,400 and 27,600, at p50 140 and 180 ms |
| At most 0.5 | 30,700 | 34,000 at p50 6.5 s; 26,600 if clients give up after 2 s |
| 6, and 0.25 once a credit of 64,000 is used | One second at 12,000, then 39,000 to 46,000 | 41,700 at p50 5.7 s: the first backlog used the credit |
| **12, and 0.25 once a credit of 128,000 is used** | Four seconds at 16 to 21,500, then 40,500 to 51,600 | 19,400, with clients that would give up after 2 s |
| The same with `--max-refusal-ratio 0.5` | 34,400; one second at 21,700 | |

In the last trial p99 was 164 to 222 ms in each second but the first and the last, refusals took 137 ms at the median
and 240 ms at p99, and the slowest `/readyz` took 480 ms. It served 53% of the capacity. That fraction fell, because a
record became cheaper and a refusal did not.

No fixed ratio suits both columns. A small one leaves the excess unread, which is free, but a client with a pool of
connections then queues all of its requests. The server cannot tell the two loads apart by their first seconds: it sees only
that refusals fail to empty its queue. So it refuses at once until its credit is used, and then prefers throughput until
the queue no longer stands. `--max-refusal-ratio 0.5` prefers throughput from the start. **Both goals are still missed by
default:** 90% at three times the capacity, and 90% in every second of a retry storm.

Not built: serving the newest request first, which helps only clients without a pool; and recognizing a retry by a
fingerprint, which would reach the same process only once in nine attempts.

Three smaller changes, not timed alone:

- The target delay rose from 15 to 40 ms. A closed loop of 1,024 connections to one core had got 116,000 refusals in a trial, and now got 51,000.
- The quantum grows by 1 us for each queued socket past 2,000, because each round visits all deferred requests.
- Deferred requests can use half of the buffer budget. Once all of it was used, every run took the general path.

## A noisy run

`scenarios.noisy_run` sends the main job at 9,300 records a second to three nodes of four cores, while one token
floods another run.

| Flood | Its records a second | Other runs' p50, p99 |
|---|---|---|
| Three connections with 16 MB records of combining marks | 1 | 8, 42 ms |
| 300 connections with 9,000-ID records | 3,600 to 3,700 | 58, 102 ms; 63, 100 ms |

In the second case the ingress was half idle, and the three replicas wrote 730 MB a second to one disk. Each of nine
processes kept over 1 MiB of the flood in flight to three replicas, which is 50 ms of that disk, and other runs' appends
waited behind it. A run that shares its group now has a smaller window, which also bounds the coded size of its batches.

| Window | Other runs' p50, p99 ms: a separate machine | The shared machine |
|---|---|---|
| 1 MiB, and batches of 2 MiB before coding | | 63, 99 |
| 1.5 MiB | 27, 53 | |
| 384 KiB | 28, 51 | 42, 97 |
| **256 KiB** | 20, 39 | 24, 51; 26, 57 (verified) |

The flood itself was no slower. Batches at 170,000 a second had a p99 of 40 ms with 256 KiB, and 52 ms with 1.5 MiB. Distinct
evidence at 20,000 a second had 35 ms. Long round trips were not measured: a busy run that shares its group sends 256
to 512 KiB for each round trip and process.

## Three nodes of four cores

At 100,000 a second offered, nothing was refused and the worst second served 97,690. One trial at 130,000 served
95,000 on average, but only 4,307 in one second, with a p99 of 5 s and no refusal. The generator needed more than its
six cores at that rate, and the disk was shared; we did not find out which caused the stall.
