# Stalls in trials of a minute

## Problem

At 100,000 records/s, trials of 10 s had a p99 of 44 to 182 ms, and trials of 60 s had 1.1 to 1.5 s. One stall also came at 70,000/s,
with half of the nodes' CPU idle. We guessed at the first touch of a virtual machine's memory.

## Method

For each second we printed the latency beside the CPU states, the run queue time of each role, the disk's bytes, latency and discards,
and the growth of the page cache. `--timeline` keeps the part of that which told the causes apart. The trials lasted 41 to 50 s on
3 nodes x 4 cores with one virtual disk, and were not verified; [release-measurements](release-measurements.md) has the verified ones.

## Causes

| Cause | How it showed | Change |
|---|---|---|
| The generator | A backlog of 0.5 s became one of 5 s. For a whole second its six CPUs were full, while the nodes were 88% idle. It started a goroutine for each late request | A bounded pool of senders. Its lag in the next trial was 6 ms instead of 2,887 |
| Removing recycled segments | The six quiet runs end together every 12.6 s and free gigabytes of log. What stayed unused for 10 s was removed, and the file system discarded 320 to 576 MB in a second. The log then grew into new files again | They stay for 2 minutes while the log is busy |
| Bursts of archives | In the same seconds, six archives were built and copied at once: 730 to 820 MB written in a second, each build with one fsync of 30 MB | One build and two copies at a time, with an fsync for each MiB |
| **The disk's sustained bandwidth** | After 5 to 8 GB, writes took 2 to 7 ms instead of 0.3, and the disk gave 350 to 500 MB/s where the load needs 600. The host withheld no CPU | Archives yield to the log; [smaller batches](batch-coding.md) |
| Too few connections | 3,072 connections carry 100,000/s only while a request takes under 31 ms. After a stall the cluster served 101,000 to 105,000/s with a quarter of its CPU idle, so a backlog took many seconds to drain | [Earlier sends](ingress-fast-path.md) |
| First touch of memory | On one fresh machine, filling 50 GB took 137 s, and its first trial had a p99 of 500 ms from its first second. The second trial began at 31 ms | None: the log's page cache grows by 400 MB/s until segments are recycled. We fill the memory before we measure |

The three changes to segments and bursts were not timed alone. The discards are gone from the later traces.

## The disk's roofline

One process that writes 1 MiB and calls `fdatasync` gets 1,760 to 2,260 MB/s when it overwrites a file of 512 MiB. On new blocks it gets
950 to 1,150 MB/s, but 390 for 3 s of 21. Such dips came every 13 to 25 s under the main job, also at 70,000/s, and lasted up to 10 s. They
are probably the host's own writeback.

A record takes about 1.2 KB in the log and 0.8 KB in the archive, on each of three replicas that share this disk. So the dips allow
65,000 to 70,000 records/s with archives, and about 110,000 without. With a disk for each node, a node needs 200 MB/s.

## Archives yield to the log

The signal is the share of time that the log's writer spends in commits: over 75% of 0.1 s. It needs no baseline, so a disk whose fsync always
takes 8 ms is not congested while it is half idle. A deferral ends after 2 minutes, or when the free space is smaller than the log.

Alternating trials of 50 s at 100,000/s on one quiet machine:

| Variant | Served | p50 ms | p99 ms | Worst second's p99 | Seconds until idle |
|---|---|---|---|---|---|
| No deferral | 94,500 | 39 | 3,158 | 3,666 | 1.2 |
| **Deferral** | 99,300, 100,000 | 26, 26 | 375, 375 | 436, 419 | 6.9, 5.3 |
| Deferral, 6,144 connections | 100,000 | 27 | 219 | 273 | 9.4 |

The price is a larger log and later archives. It moves work out of a peak, and does not raise the rate that the disk sustains for hours.

## What gained nothing

Single trials on another quiet machine, before the deferral. Each still had a p99 of 0.9 to 6.5 s, because the disk was the limit. In their first
10 s, before any dip, the seconds' p99 was mostly 31 to 37 ms in all variants.

| Variant | Median latency before the dip | CPU us a record |
|---|---|---|
| None | 15 ms | 76.6 |
| A scheduler slice of 0.3 ms for the replica | 15 ms | 77.7 |
| That, 1 ms for ingress, `SCHED_BATCH` for reducers and `SCHED_IDLE` for the archiver | 17 ms | 86.8 |
| Sending at 640 KiB instead of 1 MiB | 13 ms | 85.2 |
| Commits on the event loop for up to 20 ms instead of 5 | 16 ms | 77.9 |

The replica waited for a CPU about half as long as it ran, which suggested the scheduler. That was a wrong guess.

## Not built

- **A small ring of segments for busy runs,** from which quiet runs are copied early. This disk overwrites twice as fast, but that is a property
  of its host's cache. It writes a third more log, and gains nothing when all runs are slow, as real ones are.
- **Evicting old segments from the page cache.** It would avoid the first touch of memory, but on a machine whose memory is present it makes
  a takeover and every archive read from the disk.
- **A file for each run,** which becomes its archive and halves the bytes. Each commit would need an fsync for every run in it.

## The replica's profile

At 90,000/s: 49% kernel (writing to the page cache 13%, `fdatasync` 12%, sockets 10%, futexes 6%), 38% interpreter, 6% libc. No Python
line but the socket write takes over 1% of the process. The cost follows the number of requests and commits, not of records.
