# Group commit and the cost of ingest

## Problem

A request to the replicas, and its fsync, cost as much CPU as several records. Waiting for more
records saves CPU and spends part of a 50 ms latency budget.

## Commit policies

An idle 32-core machine, 3 nodes x 4 cores, 12 s, one unverified run each, at commit `69444b7`, which
wrote the log in a thread. `experiments/group_commit` reproduces the policies, but for the linger, which
[pacing](append-pacing.md) replaced. Each row changes only
what it names.

| Offered | Policy | p50, p99 ms | CPU us a record: total, ingress, replicas |
|---|---|---|---|
| 40,000/s | Linger 14 ms (first run of the series) | 15, 33 | 215, 105, 54 |
| | No linger | 12, 31 | 238, 126, 67 |
| | Linger 7 ms | 10, 20 | 202, 110, 50 |
| | Linger 24 ms | 13, 26 | 169, 96, 33 |
| | **fsync on the event loop (inline)** | 11, 21 | 171, 100, 30 |
| | 4 ms gap between fsyncs | 14, 25 | 184, 107, 34 |
| | Inline and gap | 12, 24 | 176, 106, 27 |
| | Two ingress processes, not three | 12, 25 | 189, 104, 41 |
| 55,000/s | Thread | 15, 37 | 166, 96, 29 |
| | **Inline** | 13, 30 | 154, 91, 22 |
| | Gap | 16, 32 | 160, 94, 24 |
| | Gap and two ingress processes | 16, 34 | 158, 94, 24 |

The first run of a series is expensive (see below), so the first row overstates the other rows' gains.

We chose to commit inline while the last commit took under 5 ms. A gap would cap a lone sequential
client, and 24 ms of linger spends half of the latency budget.

The first linger was proportional to the last request's size, 8 ms at most, and capped closed-loop
clients. Waiting until arrivals pause instead cut replica CPU from 123-128 to 96-110 us, on 3 x 2 cores
at 14,000/s.

## Wrong guesses

**500 open runs.** At 9,300/s the cluster collapsed, with a median of 1.7 s. We blamed one-record
batches. The cause was that each ingress read each run from the metadata store separately at its start;
one shared listing gave a p99 of 40 ms. Small batches do cost CPU: 537-578 us a record with 500 runs.

**A log that never shrinks.** In a 60 s soak the log grew linearly to 1.6 GB a node. A longer one at
9,300/s showed a cycle: 2.9 GB after 140 s, and 0.8 GB 20 s later, once the quiet runs were sealed.
They have 20% of the records, but their small batches are barely coded, which presumably keeps each
segment above the compaction threshold of one quarter. At 28,000/s the log fell from 2.0 to 0.3 GB.
We left the threshold: a higher one would copy bytes that are about to be freed. The first of these
soaks ended overloaded after about 220 s, while other jobs wrote heavily to its disk.

## Page allocation

On virtual machines that return freed pages to the host, allocating pages for new segments costs about
30 us a record. `O_DIRECT` was considered and not built, because reducers read the log from the page
cache. The [figures of 0.1.0](release-measurements.md#figures-of-010) were taken after touching 80 GiB of memory once.

## Trials without a conclusion

Ingress costs about 95 us a record, and 49-60 us in batches. We tried three settings at 55,000/s for
7 s, unverified, but the host was contended: even the unchanged code ranged from 159 to 296 us, and
saturated at 38,000/s. None was adopted.

| Change | CPU us a record, each run |
|---|---|
| None | 159, 296 |
| `gc.set_threshold(50_000)` | 281, 285 |
| Sleeping 1 ms between polls while lingering, to wake once for several requests | 167, 290 |
| `SCHED_IDLE` for the archiver and `SCHED_BATCH` for reducers | 169, 292 |
| All three | 196 |

## Single unverified runs on a quiet host

| Load | Records/s | p99 ms | CPU us a record |
|---|---|---|---|
| Keep-alive, first run of the series | 54,900 | 91 | 186 |
| Keep-alive | 69,500 | 109 | 151 |
| Keep-alive with TLS | 39,900 | 54 | 236 |
| New connections | 35,000 | 33 | 249 |
| New connections with TLS | 6,000 | 49 | 1,496 |
| Batches of 100 | 119,200 | 293 | 105 |
| Distinct evidence, 40,000/s offered | 31,700 | 1,882 | 322 |
