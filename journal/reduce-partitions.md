# One reducer or evidence partitions, and when to index

## Problem

A tree of evidence partitions divides the index and the queries. But every partition must read all
records, each round crosses the network, and the root still runs the whole method. Indexing while a
run is open shortens the seal but holds memory.

## Measurements

`python -m experiments.reduce_designs --repeats 3`: three reducer processes share 4 cores of a busy
VM, with a fixed log of 40,000 x 200 in batches of 10. Medians of one fresh read. Each trial starts
new processes, so it pays for every first touch of memory; a running reducer needs about half of
this CPU time (reduce-index.md).

| Evidence | P | Indexed while open | Indexed at the seal | CPU a record (open) | Up the tree |
|---|---|---|---|---|---|
| 90% shared | 1 | 76 ms | 834 ms | 29 us | 0 |
| | 3 | 150 ms | 846 ms | 34 us | 3.88 MB |
| inherited | 1 | 87 ms | 1,244 ms | 25 us | 0 |
| | 3 | 228 ms | 1,108 ms | 52 us | 5.82 MB |
| Zipf | 1 | 617 ms | 1,711 ms | 62 us | 0 |
| | 3 | 403 ms | 1,294 ms | 68 us | 5.82 MB |
| distinct | 1 | 146 ms | 1,691 ms | 31 us | 0 |
| | 3 | 145 ms | 1,077 ms | 51 us | 3.88 MB |
| 90% shared, 1,000,000 workers (one trial) | 1 | 3.0 s | 19.4 s | 17 us | 0 |
| | 3 | 3.6 s | 15.9 s | 42 us | 97 MB |

The Zipf rows predate the faster grouped query, after which P = 1 took 401 ms. With 20, 200 and 1,000 IDs a record (90% shared,
P = 3), the same 3.88 MB went up the tree: 8 bytes for each record, query and remote partition.

## Decisions

**Index while the run is open.** We had guessed that this would save 0.1 to 0.3 s. It saves 0.7 to
1.5 s, and 12 to 16 s for 1,000,000 workers, for the same total CPU time. Indexing at the seal
remains as the path after an eviction or a failover.

**One reducer below 100,000 records.** Once IDs are collapsed into classes, queries are a small part
of a reduce, and partitions add more than they divide. Different runs have different roots, so all
nodes work anyway. Partitions helped only on Zipf evidence and on a cold index. The kind of evidence
is unknown until a run is indexed, so it cannot choose P; `partition_count` can.

**One partition for each replica above that.** The reason is memory, not speed: a million records of
distinct evidence need an index of about 11 GB, more than a node's default budget. Runs of means whose index
is small enough now stay whole: see [large-seals.md](large-seals.md).

## What failed

The first 1,000,000-worker seal on a three-node cluster with one core a node took 70 s, at 218 us of
reducer CPU a record. Three timeouts had been chosen with 40,000 records in mind: a snapshot expired
after 2 s, the index of a closed run after 3 s, and one ping missed for 0.4 s moved a partition to
another node. Any of them can fire between two rounds of a large reduce, and rebuild what it needs.
We changed all three together and did not measure them apart. The root now releases snapshots, each
round keeps its index alive, and a hedge waits about as long as a rebuild would take.
The seal then took 6.5 s, at 66 us a record; the ingest rate was a quarter lower and the niceness 2.
