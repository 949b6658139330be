# Where a roster lives, and how progress is counted

## The problem

A run knew only how many workers to expect. Workers `w0`, `w1` and `w1-retry` auto-sealed a run of
three, and its gate passed without `w2`. Progress was the replicas' count of stored records, so five
records sent twice showed 10 of 10.

A roster of 40,000 UUIDs is 1.6 MB of JSON and 0.85 MB compressed; one of 1,000,000 is 19 MB
compressed. It must be as durable as the run, also when etcd is lost.

## Storage

Only the last option was built. The others were rejected on these figures.

| Option | Why not, or its cost |
|---|---|
| In the run's etcd key | Over etcd's 1.5 MiB a request at about 70,000 UUIDs, and every replica lists all active runs twice a second |
| In separate etcd keys until the seal | 10,000 open runs are 8.5 GB against a quota of 2 GiB. A run that is sealed incomplete still needs its list, and the nodes' disks would need a copy |
| A file beside the archives | Needs its own quorum write, repair, scrub, move, deletion and backup |
| Special batches in the run's own stream | Every reader of the log and the archive format would have to skip or carry them |
| **A second stream of the run** | One more archive file, and one more stream entry in the run's key |

The stream holds ordinary records whose lineage is 256 of the sorted IDs. Evidence IDs were the first
idea, but they are normalized as digests and cost a 32-byte key each; metadata is outside the record
ID, so no digest would cover it.

The stream is created with the run, filled, and then closed. Rather than give a half-written roster a
meaning, the run accepts no record until the stream is closed, and repeating the `PUT` finishes it.

Wrong guess: that a roster is always on the nodes of its run. It is archived within seconds, and
draining a node moves archives while the open run stays. The reducers therefore read it through the
mechanism for [another group's stream](cluster-comparison.md), and an ingress drops its cached run
when such a read fails.

Three nodes of one core each, on a host with a load average of 25, random UUIDs, one measurement:

| Roster | `PUT` | Longest acknowledgement on that ingress meanwhile | All missing IDs | Provisional result | Archive |
|---|---|---|---|---|---|
| 40,000 | 0.36 s | 33 ms | 0.06 s | 0.04 s | 0.85 MB |
| 1,000,000 | 6.0 s | 212 ms | 0.95 s | 0.46 s | 19 MB |

The roster is decoded in a thread and sorted in slices. The remaining stall was not traced; the single
calls that parse and validate the JSON hold the GIL.

## Progress

| Option | Outcome |
|---|---|
| The replica counts distinct IDs | It would decode every batch on the path of acknowledgements |
| The evidence index | Free while it exists, but it takes 1.6 KB a record and is evicted. A list of 1,000 runs would rebuild indexes in turn |
| **A counter in the root reducer** | 16 bytes a record, and only for runs that someone asks about. It reads each batch once more |

The ingress takes the union of a majority's batch sets, so the count has every acknowledged record,
and sends one request to each root. The counter keeps 64-bit hashes; a seal compares the IDs.

| Request, 50 records in each run | Stored copies (0.1.0) | Distinct, first request | Distinct, later (median of 6) |
|---|---|---|---|
| List of 25 open runs | 7 ms | not measured | 18 ms |
| List of 1,000 open runs | 46 ms | 780 ms | 134 ms |

The first count of a run of 40,000 takes 0.3 to 0.45 s, and a later one 10 ms.

Two failures in testing. Right after a restart a reducer has an outdated address of its own replica,
and progress was null; it now fails over and retries. With every reducer paused, `GET` of a run waited
6 s for counts that it can do without; it now gives up after 1 s without a ping.
