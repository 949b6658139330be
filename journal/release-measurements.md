# Measurements of 0.3.0

## Problem

The performance page described 0.1.0, and the figures of single changes came from short trials on a shared machine. The
goals on three nodes of four cores were 100,000 records of means a second at 75 us each and p99 <= 50 ms, and 70,000 a
second for the job as sandboxes send it.

## Method

Two fresh 32-core AMD EPYC virtual machines that ran nothing else, with one virtual disk each. Series A alternated 0.2.0
(`f80fab8`) and `7641bf1`; series B ran `c1f03fe`. Every trial had a fresh cluster and seed, and all its sealed results were verified.

## Verdicts of the first pass

| Goal | Measured | Verdict |
|---|---|---|
| 100,000 a second | 98,500 to 100,000 for 60 s | Met within 1.5%, with 16,000 to 183,000 refused attempts |
| 75 us a record | 77 us for 10 s; 78 to 88 us for 60 s. 0.2.0: 108 to 146 us for 10 s | **Missed** |
| p99 <= 50 ms at that rate | 57 to 182 ms for 10 s; 1.1 to 1.5 s for 60 s. 0.2.0: 85 ms, 110 ms and one overload, for 10 s | **Missed**, and no clear gain over 0.2.0 |
| `--sandboxes` at 70,000 a second | Served in two trials, at p99 90 and 101 ms; the third overloaded | **Missed** |

**Wrong guess: short trials predict a minute.** Earlier trials at 100,000 a second gave p99 44 to 46 ms, and none here did.
The long stalls were not traced. One also came at 70,000 a second, with half of the nodes' CPU idle, so a lack of CPU is an unlikely
cause. Candidates are the shared disk (38 GB written in a minute), log compaction and the first touch of a fresh virtual machine's memory.
The overloaded `--sandboxes` trial and 0.2.0's overloaded trial were each the first on their machine, which points at the last.
The host was also contended during the second of them.
In the three trials at 100,000 a second the generator's own lag was 0.5 to 1.0 s, so it stalled too. On a machine whose memory had
been used before, one unverified trial of 55 s had no refusal and a p99 of 100 ms: 30 to 43 ms in 23 of its first 25 seconds,
and up to 211 ms once other jobs started and the host stole up to 11%.
No 60 s trial of 0.2.0 ran, so we do not know whether the stalls are new. No rate was shown to hold p99 <= 50 ms for 60 s.

## All trials of the first pass

Times are milliseconds. Roles are ingress, replicas, reducers and archivers, in us a record. Lag is the generator's p99.

| Series and trial | Served | Ack p50, p99, max | 429s | Seals: count, p50, p99 | Read p50, p99 | CPU | Roles | Written bytes | Lag | Verified runs |
|---|---|---|---|---|---|---|---|---|---|---|
| A: 0.2.0, 100,000/s, 10 s | 70693 (overloaded) | 3523, 5040, 5142 | 0 | 22, 501, 2588 | 144, 588 | 145.7 | 55.7, 35.2, 29.8, 24.9 | 6381 | 986 | 30 |
|  | 99574 | 26.1, 110, 161 | 0 | 19, 875, 2163 | 178, 919 | 107.5 | 50.5, 16.9, 20.6, 19.5 | 6342 | 5.5 | 30 |
|  | 99965 | 24.6, 85.3, 135 | 0 | 19, 506, 2858 | 178, 1133 | 108.1 | 51.3, 16.8, 21.0, 19.1 | 6313 | 6.5 | 30 |
| A: 0.2.0, 60,000/s, 10 s | 59922 | 14.7, 28.8, 54.5 | 0 | 12, 203, 314 | 66.5, 153 | 132.7 | 64.0, 25.8, 22.6, 20.3 | 7030 | 4.4 | 21 |
|  | 59884 | 12.6, 25.3, 55.6 | 0 | 12, 191, 357 | 60.8, 143 | 121.8 | 58.9, 23.8, 20.8, 18.3 | 7070 | 3.8 | 21 |
|  | 60090 | 13.7, 28.3, 49.8 | 0 | 12, 189, 287 | 65.8, 193 | 126.8 | 60.8, 24.6, 21.8, 19.6 | 7066 | 4.8 | 21 |
| A: 100,000/s, 60 s | 100034 | 31.2, 1527, 3853 | 114883 | 141, 233, 901 | 115, 841 | 88.3 | 50.8, 16.9, 11.4, 9.1 | 6141 | 1026 | 149 |
|  | 98501 | 20.3, 1067, 2512 | 183296 | 138, 136, 901 | 69.2, 279 | 78.3 | 47.4, 14.1, 10.4, 6.3 | 6196 | 463 | 149 |
|  | 99277 | 24.8, 1468, 4563 | 16000 | 138, 166, 919 | 94.2, 449 | 84.7 | 50.8, 15.3, 11.5, 7.0 | 6196 | 800 | 149 |
| A: PostgreSQL, 30,000/s, 8 s | 14333 | 6089, 9817, 9915 |  |  |  | 263.1 |  | 21566 | 95 |  |
|  | 13975 | 6400, 9434, 9528 |  |  |  | 262.0 |  | 21490 | 100 |  |
|  | 14759 | 6029, 8887, 8976 |  |  |  | 246.0 |  | 21520 | 93 |  |
| B: `--sandboxes`, 70,000/s, 15 s | 38940 (overloaded) | 137, 8540, 12590 | 735134 | 10, 215, 2163 | 173, 710 | 214 | 129, 38.9, 32.5, 13.6 | 6152 | 947 | 19 |
|  | 69938 | 24.8, 101, 354 | 1067 | 21, 279, 357 | 110, 287 | 146 | 98.7, 18.9, 18.8, 9.8 | 5591 | 2.8 | 30 |
|  | 70061 | 25.1, 89.6, 257 | 1987 | 21, 255, 347 | 115, 226 | 148 | 99.8, 18.9, 18.9, 10.3 | 5589 | 2.9 | 30 |
| B: means, 45,000/s, 8 s | 45054 | 17.7, 29.7, 54.5 | 0 | 7, 101, 143 | 35.5, 78.7 | 103 | 60.4, 20.7, 13.5, 8.1 | 6983 | 3.3 | 16 |
|  | 44931 | 16.7, 28.8, 56.7 | 0 | 7, 75.7, 83.6 | 27.4, 124 | 90.3 | 54.0, 18.1, 11.4, 6.7 | 6960 | 3.1 | 16 |
|  | 44913 | 18.2, 31.8, 57.3 | 0 | 7, 98.0, 109 | 41.2, 62.0 | 103 | 61.4, 20.9, 13.3, 7.7 | 6965 | 3.7 | 16 |
| B: pass/fail, 45,000/s, 8 s | 45065 | 14.9, 33.8, 52.4 | 0 | 7, 107, 166 | 48.8, 78.7 | 150 | 96.1, 23.1, 20.2, 10.9 | 6309 | 3.0 | 16 |
|  | 45018 | 14.1, 32.8, 63.2 | 0 | 7, 100, 136 | 51.8, 85.2 | 138 | 88.8, 21.3, 18.4, 9.7 | 6293 | 2.9 | 16 |
|  | 45061 | 15.4, 34.8, 60.8 | 0 | 7, 116, 173 | 44.6, 87.8 | 151 | 96.1, 23.6, 20.8, 10.1 | 6294 | 3.2 | 16 |
| B: 100,000/s, 10 s | 100938 | 16.3, 97.0, 247 | 0 | 19, 122, 213 | 67.1, 270 | 76.7 | 45.4, 14.3, 10.8, 6.3 | 6252 | 32 | 30 |
|  | 100040 | 17.2, 182, 458 | 0 | 19, 126, 176 | 76.4, 238 | 76.6 | 45.3, 14.3, 10.6, 6.3 | 6238 | 79 | 30 |
|  | 100060 | 17.2, 57.3, 135 | 0 | 19, 133, 290 | 92.3, 276 | 76.9 | 45.6, 14.3, 10.8, 6.2 | 6248 | 20 | 30 |
| B: 70,000/s, 60 s | 69978 | 18.1, 91.4, 262 | 0 | 98, 117, 436 | 61.4, 317 | 93.8 | 53.6, 18.7, 12.3, 9.2 | 6502 | 6.3 | 107 |
|  | 70003 | 19.7, 1026, 1215 | 0 | 98, 106, 1006 | 60.2, 399 | 83.9 | 50.5, 15.6, 11.0, 6.9 | 6425 | 15 | 107 |
| B: new connections, 55,000/s, 6 s | 56101 | 19.4, 59.6, 178 | 0 | 7, 88.7, 115 | 34.8, 105 | 96.0 | 61.7, 16.0, 11.3, 7.0 | 6738 | 11 | 16 |
|  | 55443 | 19.9, 49.3, 97.0 | 0 | 7, 98.0, 127 | 37.3, 88.7 | 96.3 | 62.4, 16.2, 11.3, 6.4 | 6709 | 13 | 16 |
| B: new TLS connections, 10,000/s, 6 s | 9976 | 24.6, 73.4, 96.1 | 0 |  | 45.5, 126 | 921 | 814, 76.7, 19.9, 11.1 | 10478 | 5.5 | 8 |
|  | 10082 | 21.4, 65.2, 187 | 0 |  | 41.6, 87.8 | 870 | 772, 69.3, 18.7, 10.2 | 10422 | 5.3 | 8 |
| B: batches, 200,000/s, 6 s | 196995 | 39.6, 197, 343 | 30 | 29, 387, 1179 | 114, 537 | 51.4 | 25.7, 10.1, 9.5, 6.1 | 5440 | 4.7 | 43 |
| B: graded, 55,000/s, 6 s | 55069 | 21.0, 47.9, 100 | 0 | 7, 153, 231 | 59.0, 140 | 163 | 99.2, 25.4, 21.4, 17.4 | 11818 | 5.4 | 16 |
| B: UUIDs, 45,000/s, 6 s | 44863 | 15.7, 39.6, 75.7 | 0 | 5, 128, 132 | 64.5, 85.2 | 152 | 94.1, 27.9, 15.3, 14.6 | 13940 | 3.0 | 14 |
| B: names, 45,000/s, 6 s | 45042 | 17.2, 39.2, 66.5 | 0 | 5, 120, 129 | 47.9, 136 | 157 | 100, 26.8, 15.6, 14.8 | 12221 | 3.1 | 14 |
| B: 2 KB of metadata, 45,000/s, 6 s | 44962 | 16.8, 41.2, 67.8 | 0 | 5, 90.5, 161 | 41.2, 91.4 | 128 | 68.0, 27.2, 14.1, 19.0 | 15707 | 4.3 | 14 |
| B: Zipf, 45,000/s, 6 s | 44990 | 21.8, 42.9, 76.4 | 0 | 5, 593, 649 | 147, 1383 | 159 | 65.7, 29.3, 35.7, 28.3 | 17433 | 6.4 | 14 |
| B: 1,000/s, 6 s | 1024 | 12.4, 21.0, 23.4 | 0 |  | 11.4, 25.1 | 821 | 413, 341, 48.1, 18.5 | 21946 | 1.2 | 8 |

`--sandboxes` did not start in series A, because `benchmarks/setup.sh` did not yet install etcd. The series' time limit ended a second
trial of batches before it reported, and left out a third 60 s trial at 70,000/s and a second one of graded scores.

## The second pass

After the changes in [long-trials](long-trials.md), [named-records](named-records.md), [ingress-fast-path](ingress-fast-path.md) and
[seal-latency](seal-latency.md). Three fresh machines of the same type, each with 60 GB of its memory filled first: C ran `4266e0c`, D `ffde350` and
E `dd9ea0b`. Every trial had a fresh cluster and seed, and all its sealed results were verified. [The performance page](../docs/performance.md) has the rows.

| Goal | Measured | Verdict |
|---|---|---|
| 100,000 a second at p99 50 ms for 60 s | 38 ms on C; 245, 375 and 45 ms on E | **Met in two of four.** The others' worst seconds had disk writes of 1 to 2.8 ms instead of 0.2, and the first also a contended host |
| 6 times PostgreSQL | 6.2 to 7.3 times, on C | Met |
| 75 us a record | 73.5 on C; 84.4, 79.5 and 77.0 on E | **Met in one of four** |
| `--sandboxes`, 70,000 a second | p99 34 ms on C; 44 and 39 on E. Median seal 128 to 173 ms | Met |
| New connections, TLS, graded scores | p99 40, 46 and 33 ms; one trial of 60 s each | Met |
| Batches, 200,000 a second | p99 95 and 90 ms for 10 s on D; 211 ms for 30 s on E, with archives 22 s behind | **Missed** in latency. The nodes need 1 GB/s of the one disk |
| Other IDs and metadata at 1.3 times the CPU | Against the SHA-256 trial beside each: UUIDs 1.37 and 1.41, names 1.46, SHA-1 1.52, base64 1.63, metadata 1.28 and 1.36, chunks 1.00 | **Missed** |
| Seal p99 of 100 ms at 45,000 a second, and 250 at the peak | 161 ms for means and 299 for scores, of 108 seals each; 222 to 511 at the peak | **Missed** |
| The same with Zipf evidence, 300 ms | Median 327 ms, slowest of 17 559 | **Missed** |
| One core at 1,000 a second | 0.9 in one trial on E; 1.2 to 1.45 on a busy machine | Met on a quiet machine |

The releases in turn on C, at 45,000 a second for 12 s, three times each:

| Commit | CPU us a record | Ack p50, ms | Ack p99, ms | Median seal, ms | Read p99, ms |
|---|---|---|---|---|---|
| The baseline, `46fb72e` | 252, 222, 237 | 14, 12, 12 | 37, 26, 26 | 152, 122, 135 | 153, 113, 132 |
| 0.1.0 | 178, 161, 175 | 13, 11, 13 | 29, 25, 29 | 152, 121, 124 | 215, 107, 168 |
| 0.2.0 | 134, 143, 139 | 11, 12, 12 | 23, 25, 24 | 135, 155, 143 | 127, 107, 121 |
| `4266e0c` | 93, 87, 90 | 17, 17, 17 | 29, 29, 29 | 74, 69, 80 | 58, 74, 61 |

The common tick that saves CPU costs 5 ms of acknowledgement latency against 0.2.0.

**Sending early at 3 MiB instead of 1 MiB** looked like a gain for UUIDs on a busy machine. Two trials of each on D, of 8 to 12 s, did not confirm it, so it stays at 1 MiB:

| Load | 1 MiB: CPU us; p99 ms | 3 MiB |
|---|---|---|
| SHA-256 IDs, 45,000/s | 97, 89; 31, 30 | 98, 87; 30, 30 |
| UUIDs, 45,000/s | 133, 126; 32, 32 | 131, 140; 33, 35 |
| Metadata, 45,000/s | 124, 121; 32, 33 | 139, 136; 34, 35 |
| Means, 100,000/s | 78, 78; 42, 40 | 78, 85; 61, 87 |
| Batches, 200,000/s | 53, 52; 95, 90 | 50, 55; 72, 137 |
| `--sandboxes`, 70,000/s | 124, 119; 38, 33 | 105, 118; 36, 41 |

The host was contended during the second series at 3 MiB.

## Figures of 0.1.0

These are the former performance page's tables, with that release's targets. They were not measured again.

### Targets and figures

Evidence is 90% shared unless a row says otherwise. Lists and ranges cover all three repeats.

| On 3 nodes x 4 cores | Target | Measured | Verdict |
|---|---|---|---|
| One record a request, keep-alive, p99 <= 50 ms | 4x the peer | 48,900, 49,000 and 59,800/s; p99 29-47 ms | Met: 5.3x. Missed against the saturated peer: 3.1x |
| A new connection for each record | 2.5x | 30,000/s; p99 28-49 ms | Met: 3.2x. Missed against the saturated peer: 1.9x |
| The same with a full TLS handshake | Report | 5,000/s; p99 22-25 ms; 1.5-1.6 ms of CPU a record | |
| Batches | 12x | Of 20: 75,000/s, p99 30-36 ms. Of 100: 114,000-116,700/s, p99 155-211 ms | **Missed**: 2.1x `COPY` within 50 ms. The second figure is 12.3x single inserts, but 2.3x saturated `COPY` |
| CPU a record, all nodes, reduce and archive included | 1/3 of the peer: 115 us | 158-162 us; 99-118 us in batches | **Missed**: 0.47 of the peer |
| p99 with a node killed at 49,000/s | 100 ms | 46, 53 and 79 ms | Met |
| p99 with a node paused at 49,000/s | 100 ms | 45, 46 and 203 ms, with clients that fail over after 50 ms | **Missed** in one run of three |
| Fresh read under peak load | p99 250 ms; 4x DuckDB | Median 48-68 ms; p99 60-163 ms | Met in bursts: 5.7x or more by the median. One sustained run of three missed 250 ms |
| Seal under peak load | p99 250 ms; 4x DuckDB | Median 131-176 ms; slowest 185 and 215 ms at 49,000/s, 320 ms at 59,800/s | **Missed**: 250 ms holds in bursts up to 49,000/s, but not under [sustained load](#sustained-load). Against DuckDB: 2.2-3.0x |
| One run of 1,000,000 workers | Seal in 10 s; small runs keep their latency | 2.8-2.9 s. Small runs' p99: 17-18 ms during the seal, 18-61 ms before it | Met |
| 500 open runs, each polled every 10 s, at 9,300/s | 8 GiB a node | 1.5 GiB with 780 records a run; p99 53-89 ms | Met at this size; 500 full runs were not measured |
| A sealed run on one replica | 35 MB | 30.9 MB | Met |
| Restart of a killed node with 100 open runs | 10 s | First read after 2.2-2.7 s, with 97-100 runs, 2.8-2.9 million records and a 5.4 GB log | Met, with a warm page cache and batches of 20 |
| Bytes up the reduce tree | Independent of IDs a record | Equal for 20, 200 and 1,000 IDs ([figures](reduce-partitions.md)) | Met |

| Other evidence | Offered | Acknowledgement p99 | Slowest seal | CPU a record | Disk writes a record | Archive |
|---|---|---|---|---|---|---|
| Inherited | 40,000/s | 30-32 ms | 242-296 ms | 196-199 us | 21-23 KB | 45.3 MB |
| Zipf | 40,000/s | 38-46 ms | 703-884 ms | 222-234 us | 19 KB | 43.7 MB |
| Distinct | 20,000/s | 63-107 ms | 115-164 ms | 253-275 us | 39.5 KB | 260.8 MB |

### Method of 0.1.0

The machine is a 32-core AMD EPYC virtual machine with CPython 3.11. The nodes have CPUs 0-11 and
share one virtual disk; the generator has the other CPUs and uses loopback. The load is open loop,
with 5% duplicates, uneven runs, reads and seals. Every sealed result was compared bit for bit with
`forkline.pool`. [benchmarks/README.md](../benchmarks/README.md) defines the workload and the figures.

| Rows | Arguments of `python -m benchmarks.` |
|---|---|
| Keep-alive, CPU, read, seal | `main_job --seconds 7 --search --rate 40000 --tolerance 0.25` |
| Connections, batches, other evidence | `main_job --seconds 7` with `--rate`, `--mode`, `--batch-size` or `--evidence`; `--tls --seconds 5` |
| Killed, paused | `scenarios.node_failure --seconds 7 --rate 49000`; `--fault pause --attempt-timeout 0.05` |
| 1,000,000 workers | `scenarios.large_run --large-rate 25000 --seconds 12` |
| 500 open runs | `scenarios.open_runs --seconds 40` |
| Archive | `scenarios.archive_size --rate 40000` |
| Restart | `scenarios.restart --batch-size 20 --rate 90000 --seconds 44` |

- Trials of 7 s measure bursts, not sustained rates. Search steps are 22% apart. Only the keep-alive
  rate is a searched maximum; the other rates were fixed in advance.
- The last three scenarios ran at commit `76501ba` and overlapped with other scenarios. The rest ran
  at `c5f941a`, at times beside one low-priority verification.
- Other tenants of the host matter. On a contended host, CPU a record nearly doubled and the cluster
  saturated at about 40,000/s ([journal](ingest.md)).
- Batches come from the Go generator. One Python `Client.submit_many` is [slower](../docs/cli.md#speed).

The peer is PostgreSQL 18.6 with two quorum standbys, measured on machines of the same type. Single
inserts reach 9,300/s at p99 <= 50 ms (345 us a record) and 15,700/s saturated; `COPY` reaches 36,100
and 49,200/s. DuckDB's simpler query takes 387 ms on four idle cores. **NATS JetStream was not
measured**, because no current release from its makers or a distribution could be installed.
[journal/peers.md](peers.md) has the tuning.

### Roofline of ingest

| Resource | Need for one record | Capacity | Bound | Used at 49,000/s |
|---|---|---|---|---|
| CPU | 60 us if each part ran as it does alone | 12 cores | 200,000/s | 66%, at 160 us |
| Disk | 7.3 KB for three replicas; 39.5 KB for distinct evidence | 1.8 GB/s | 250,000/s; 45,000/s | 20% |
| Memory bandwidth | About 100 KB of copies (estimate) | 18 GB/s on one core | Over 180,000/s | Under 27% |
| Network, into one node | 4.5 KB from clients, at most 4.5 KB from peers (computed) | 10 Gbit/s, assumed | 139,000/s | Loopback only |

| Process | Its parts alone | In a loaded cluster |
|---|---|---|
| Ingress | 32 us: HTTP 17, parsing 12.3, packing 2.2 | 94-97 us |
| Replicas | 2 us of copies (estimate) | 22-25 us |
| Reducers | 11 us | 19-20 us |
| Archivers | 15 us | 21-23 us |

CPU is the bound, and Forkline uses 2.7 times the sum of its parts. The reduce's parts are analysed in
[journal/reduce-index.md](reduce-index.md).

| Miss | Bottleneck |
|---|---|
| CPU a record; the saturated peer | Ingress, of which 43% is the Python interpreter and 31% the kernel |
| New connections, TLS | Ingress again: a connection adds 90 us, and a TLS connection 1.1 ms |
| Batches | CPU: at 115,000/s the 12 cores are full. 12x `COPY` would allow 28 us a record, half the sum of the parts |
| Paused node | Requests sent to it wait for the client's timeout, so a longer timeout is a longer p99. Two nodes then carry the whole load; in the slow run, 20,000 attempts timed out against 1,600 |
| Seal against DuckDB | An idle reduce takes 33 ms. The rest is the quorum and metadata steps and waiting for busy cores; it was not broken down |
| Seals of Zipf evidence | Few IDs have the same holders, so they do not collapse into classes |
| Distinct evidence | Probably the shared disk: no batch or archive shrinks, and three nodes write 0.8 GB/s to it |

### Sustained load

`main_job --seconds 30 --rate 40000` at `4dd7e64`, three repeats; the first met a contended host.

| Acknowledgement p99 | Median seal | Slowest of 30 seals | Slowest of about 60 reads | CPU a record |
|---|---|---|---|---|
| 33, 22 and 22 ms | 152, 122 and 124 ms | 379, 361 and 228 ms | 317, 124 and 126 ms | 196, 170 and 173 us |

### Soak

`scenarios.soak` ran once at `6d9ae48` for 30 minutes at 9,300 records/s, on one 8-core virtual machine
with two cores for each node. It acknowledged 16.8 million records without an error, and all 403
sealed results were verified and then deleted.

| Range of the per-minute values | Minutes 1-10 | 11-20 | 21-30 |
|---|---|---|---|
| Acknowledgement p99, ms | 24-45 | 23-65 | 24-45 |
| Resident memory of the largest node, MiB | 1,882-2,256 | 2,040-2,198 | 2,033-2,184 |
| Log of the largest node, MiB | 477-2,406 | 622-2,217 | 581-2,213 |

The median seal took 136 ms and the p99 415 ms; reads took 58 and 182 ms.

## Scenarios

One 32-core AMD EPYC virtual machine. The scenario had CPUs 0-17 alone: three nodes of four cores and the generator, unless a row says
otherwise. Other jobs used the other CPUs and the same disk, with a load average of 10 to 46. Every trial had a fresh cluster, and every sealed result was
compared with offline pooling. Lists are in the order of the trials. The code changed between them: a figure with an asterisk is of
`ffde350`, and the others include the changes up to `7c92926` ([comparisons](cluster-comparison.md#second-pass-over-cold-comparisons),
[quanta](reduce-scheduling.md#one-operation-at-a-time)). The last trial of a row is of `849a504`, except for comparisons and polled runs.

| Goal | `python -m benchmarks.scenarios.` | Measured | Verdict |
|---|---|---|---|
| Fresh read of 500,000 workers that still arrive: 2 s | `large_run --large-workers 560000 --large-rate 40000 --large-read-interval 3 --rate 1000 --workers 2000 --seconds 2` | The last read: 1.44\* s at about 510,000 workers, 1.32 s at 475,000, 0.72 s at 440,000. Seals: 2.0\*, 1.2, 0.9 s | Met |
| The same, read every second | With `--large-workers 520000 --large-read-interval 1` | 2.3\* s at 475,000 and 2.9\* s at 510,000, since each read waits for the last | **Missed**; one trial, before the index was kept whole |
| 500 open, polled runs of 40,000 workers: 8 GiB a node | `open_runs --nodes 1 --runs 167 --mode batch --rate 31500 --seconds 222 --workers 45000 --read-interval 30` | Peak of 5.2\* and 5.1 GiB. Reads: p50 68\* and 106 ms, p99 0.84\* and 2.5 s. The second had 28 replies of 429 | Met by one node; see below |
| The same, read every 10 s | With `--read-interval 10` | 5.2 GiB. Reads: p50 1.4 s, **p99 50 s**, three replies of 503 | Memory met; the reducer is saturated. One trial, before `849a504` |
| `submit_many`: 25,000 a second | `command_line 40000`, with `TMPDIR=/dev/shm` and unpinned nodes | 29,400\* and 28,600 a second | Met |
| `forkline pool`, names against SHA-256: 1.3x | The same | 2.86\* against 3.23\* s, and 5.56 against 5.46 s, start-up included | Met: 0.89x and 1.02x |
| Comparison of two scored runs of 40,000: 1 s | `comparison 40000 --processes 4`, two clusters on 8 shared CPUs | Archived: 0.74, 1.00, 1.30, 0.95, 0.84, 1.04 s. Open, first time: 1.55, 1.13 s. Indexed: 0.39 to 0.61 s. `forkline compare` of archived runs: 1.5, 2.1 s | Met if indexed; cold, **missed** in 4 of 8 |
| 35 reads a second: p99 500 ms; seals 300 ms | `polled_runs --seconds 36` | Read p99 901\*, 1,329, 537 ms. Slowest of three seals: 427\*, 696, 746 ms | **Missed** |
| Small runs past the memory budget: 500 ms, no 503 | `memory_pressure --fill-rate 80000 --seconds 10` | Read p99 1,016\*, 201, 129 ms. Slowest seal: 929\*, 98, 49 ms. No error | Met since the quanta are shared |
| Retry burst of 35,000 a second: p99 100 ms | `retry_burst --seconds 10` | Retries: 72\*, 63, 97 ms. All acknowledgements: 52\*, 40, 42 ms | Met |
| Beside 9,000-ID records: p99 100 ms | `noisy_run --seconds 8` | 73\*, 59, 61 ms. Read p99 1,621\*, 537, 323 ms | Met for acknowledgements |
| Beside 16 MB of combining marks: p99 100 ms | With `--noise-type combining-marks` | 93\*, 54, 136 ms | **Missed** in one of three; not traced |

**Open runs** ran on four shared CPUs, as one node with the 167 runs that it would index of 500. A node of a real cluster also stores the
other 333, which was not measured. The peak is the proportional set size of all its processes, sampled every 2 s; the sum of resident sizes was 6.0 to 6.1 GiB.
The latencies at 10 s have no trial of the earlier code beside them. At 17 reads a second of about 60 ms each, one reducer has no time left to index.

**Polled runs** are limited in the same way. In the third trial, which was traced, the busiest reducer spent 56 to 74% of a core in jobs of over 20 ms, and the other two mostly 25 to 58%.
Its slowest reduces, probably those of Zipf runs, took 110 to 145 ms of CPU each, and each run is read three times a second. A hash assigns the roots, so the p99 depends on how many such runs
share a reducer. A root that is chosen by load, or a second reducer process, was not built.
