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
queue is *standing* once its delay has exceeded 15 ms for 0.5 s, as in CoDel. Then any submission that has waited
100 ms is refused, and so is, without a wait, the excess of a run whose deferred requests are 30 ms behind. A refusal
reads the request and does not parse its body.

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

## A noisy run

`scenarios.noisy_run` sends the main job at 9,300 records a second to three nodes of four cores, while one token
floods another run.

| Flood | Its records a second | Other runs' p50, p99 |
|---|---|---|
| Three connections with 16 MB records of combining marks | 1 | 8, 42 ms |
| 300 connections with 9,000-ID records | 3,600 to 3,700 | 58, 102 ms; 63, 100 ms |

In the second case the flood writes about 1 GB a second to each replica, and all three share one disk. A pass over the
ingress's queue should take only a few milliseconds then, so we suspect the disk, but did not trace it.

## Three nodes of four cores

At 100,000 a second offered, nothing was refused and the worst second served 97,690. One trial at 130,000 served
95,000 on average, but only 4,307 in one second, with a p99 of 5 s and no refusal. The generator needed more than its
six cores at that rate, and the disk was shared; we did not find out which caused the stall.
