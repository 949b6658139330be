# Trials of the time to a decision

The target is a gate's decision within 2 s of a large run's last record, with dashboards open and a node down.
[Performance](../docs/performance.md#time-to-a-decision) has the command and the hardware. All trials ran on an otherwise idle
machine. Commit 5045d9b is release 0.4.0, measured with the newer commit's `benchmarks/`. With so few decisions in a trial, their p99 is the maximum.

## `--shape realistic`

Six alternating trials, in the order in which they ran. Those of 5c54dd72 were verified: 454 to 460 runs and five decisions each. Those of 5045d9b were not.

| Commit | Records/s | Ack p99, ms | Decision p50, s | Decision p99, s | Slowest seal, s | Slowest gate, s | Read p50, s | Read p99, s | Reads counted | Refused | Failed | CPU a record, us |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 5045d9b | 7,191 | 84 | Timeout | Timeout | Timeout | | Timeout | Timeout | 4,943 | 1 | 2,510 | 2,483 |
| 5c54dd72 | 9,285 | 90 | 1.56 | 2.23 | 1.14 | 1.10 | 0.158 | 11.1 | 2,970 | 120 | 0 | 971 |
| 5045d9b | 6,824 | 63 | Timeout | Timeout | Timeout | | Timeout | Timeout | 4,895 | 0 | 2,510 | 2,282 |
| 5c54dd72 | 9,297 | 64 | 1.33 | 1.51 | 0.73 | 0.81 | 0.091 | 3.0 | 3,047 | 33 | 0 | 886 |
| 5045d9b | 7,056 | 68 | Timeout | Timeout | Timeout | | Timeout | Timeout | 4,923 | 1 | 2,504 | 2,160 |
| 5c54dd72 | 9,314 | 68 | 1.17 | 1.37 | 0.71 | 0.66 | 0.103 | 3.1 | 3,051 | 11 | 0 | 883 |

The timeouts are 30 s for a decision and 20 s for a read. 0.4.0 completed the records of three large runs in each trial, and sealed none of them in time.
It has more reads because they continue until the last decision.

The first trial of 5c54dd72 misses the target. Its virtual CPUs waited 11.8 s in total for the host, against 1.3 and 2.1 s in the other two.
That was not shown to be the cause, and the trial counts.

## Earlier trials

Values are in trial order. An empty cell was not recorded.

| `--shape` | Commit | Verified | Decision p99, s | Read p99, s | Refused reads | Failed reads |
|---|---|---|--:|--:|--:|--:|
| `realistic` | 416a6dfa | No | 1.77, 2.19, 1.81 | 5.6, 8.9, 4.8 | 81, 170, 75 of about 3,000 | |
| `realistic --declarations` | b1dad35b | No | 8.6 | 20 | 579 | 116 |
| `single-task` | 0b554264 | Yes | 1.44, 1.48, 1.16 | 0.39, 0.34, 0.35 | 0 | 0 |
| `single-task --declarations` | b1dad35b | No | 0.87, 0.96 | 0.57, 0.74 | | |

The trials of 0b554264 alternated with three of 5045d9b, in which every large seal exceeded the 30 s timeout, and the median read its 20 s timeout.

## Ingest

Three alternating, unverified trials of `benchmarks.main_job --rate 100000 --seconds 20`:

| Commit | Ack p99, ms | Median seal, ms |
|---|--:|--:|
| d25a8712 | 605, 113, 816 | 284, 273, 247 |
| 5045d9b | 4,473, 1,227, 53 | 305, 379, 299 |

The cause of the spread in the acknowledgement p99 was not established, so these trials show no gain or loss in it.

With `--shape realistic --small-runs 0 --rate 35000 --seconds 12`, d25a8712 served 34,800 to 34,900 records a second in three unverified trials.
The acknowledgement p99 was 160, 60 and 99 ms, and the CPU time 371, 314 and 346 us a record.

## With the corrections for uneven forks

Three alternating unverified trials of `realistic`, before and after [that step](run-summaries.md#siblings-on-the-compared-tests). The spread between trials exceeds its cost.

| Commit | Decision p99, s | Median decision, s | Read p99, s | Refused reads |
|---|---|---|---|---|
| 5c54dd72 | 2.59, 3.03, 1.70 | 2.02, 2.06, 1.50 | 5.0, 10.6, 6.3 | 71, 346, 125 |
| c60c4576 | 2.02, 2.41, 2.39 | 1.48, 1.67, 1.96 | 4.5, 10.4, 9.6 | 67, 170, 325 |

One read failed on each side. The trial with 3.03 s waited 48 s for its virtual CPUs.

## Steps of a decision

Four traced decisions of `realistic`, one from each of four trials on a shared Intel Xeon VM, in milliseconds of wall time. The first precedes the [changes to the reads](serving-reads.md#reads-around-a-decision).

| Before the reduce | The seal's result | Its commit | The summary, beside the next step | Until the command's request arrives | The comparison |
|--:|--:|--:|--:|--:|--:|
| 47 | 513 | 167 | 787 | 399 | 258 |
| 44 | 396 | 143 | 485 | 418 | 260 |
| 94 | 689 | 223 | 650 | 680 | 524 |
| 118 | 731 | 164 | 682 | 389 | 419 |

## Ingest before the release

The figures of [Performance](../docs/performance.md#ingest) are of commit d5d4acff, on an otherwise idle 32-core AMD EPYC VM. Its virtual CPUs waited for the host for 152, 24 and 59 s in these three rounds of about 215 s.

| Load | Served a second | Ack p99, ms | Median seal, ms | Slowest seal, ms | Read p99, ms | CPU a record, us |
|---|---|---|---|---|---|---|
| Means at 45,000 | All | 76, 34, 37 | 153, 135, 127 | 257, 187, 173 | 176, 129, 128 | 126, 106, 108 |
| Means at 100,000 | 87,593; 95,139; 95,592 | 3,558; 1,156; 1,057 | 238, 250, 296 | 482, 532, 463 | 305, 347, 350 | 110, 87, 92 |
| `--sandboxes` at 70,000 | All | 496, 76, 107 | 458, 415, 372 | 3,319; 655; 746 | 4,172; 1,026; 1,239 | 155, 137, 140 |
| `realistic` at 35,000 | All | 122, 108, 62 | 1,277; 800; 1,067 | 2,142; 1,791; 1,670 | | 324, 294, 308 |

Release 0.3.0 measured better on another machine of this type: a p99 of 34 to 44 ms for `--sandboxes`, median seals of 69 to 83 ms at 45,000, and 176 to 208 tiny runs a second against 96 now. The two were not run side by side.

One verified trial of the decision on `realistic` ran on that machine, with 55 s of waiting for the host: 2.27 s, a read p99 of 6.7 s, 270 refused reads and 1,025 us a record.

## Release 0.5.0

Commit cde04eaf alternated with 5045d9b on an otherwise idle 32-core AMD EPYC VM, in three rounds. Values are in the order of the rounds. The virtual CPUs waited 29, 13 and 38 s for the host
during the four trials of each round of cde04eaf, and 1 to 3 s during those of 5045d9b. Later commits before the release were not timed.

| `--shape` | Decision p50, s | Slowest decision, s | Slowest seal, s | Slowest gate, s | Read p50, ms | Read p99, s | Refused | Ack p99, ms | CPU a record, us |
|---|---|---|---|---|---|---|---|---|---|
| `realistic` | 1.67, 2.14, 1.69 | 2.34, 2.34, 1.83 | 1.18, 1.53, 0.76 | 1.17, 1.25, 1.18 | 163, 252, 140 | 3.63, 5.19, 2.77 | 116, 224, 22 | 129, 161, 84 | 981, 1,000, 928 |
| With `--declarations` | 2.27, 2.23, 1.72 | 2.97, 2.83, 2.02 | 2.02, 1.51, 1.01 | 1.29, 1.32, 1.01 | 357, 290, 158 | 6.27, 6.53, 4.65 | 330, 375, 124 | 183, 116, 87 | 1,091, 1,067, 960 |
| `single-task` | 0.58, 1.11, 0.72 | 0.61, 2.80, 0.78 | 0.19, 1.79, 0.29 | 0.42, 1.04, 0.58 | 43, 217, 57 | 0.22, 2.21, 0.29 | 0, 43, 0 | 34, 387, 45 | 616, 915, 665 |
| With `--declarations` | 0.92, 0.65, 0.82 | 0.98, 0.73, 0.90 | 0.41, 0.25, 0.36 | 0.66, 0.54, 0.56 | 72, 54, 70 | 0.52, 0.32, 0.48 | None | 42, 36, 41 | 759, 698, 760 |

All were verified but the third round's two with `--declarations`. The second trial of `single-task` took 40% to 50% more CPU time a record than the others. The cause was not established, and the trial counts.

The slowest decision of `realistic` is no better than the 2.02 to 2.41 s of c60c4576. Its reads are, and so is the declared shape.

Release 0.4.0 ran without verification, and its incomplete runs were not sealed after the load. In all six trials, every decision exceeded the 30 s timeout and the median read the 20 s timeout.
It served 5,300 to 7,100 of the 9,300 records a second, and 2,218 to 2,572 of 4,411 to 5,020 reads failed.

## Cost of the fixes of 0.6.0

`python -m benchmarks.main_job --shape realistic --reads-per-second 100 --gates --node-down --metadata etcd --seconds 30 --decision-timeout 30`, on an idle 32-core AMD EPYC
virtual machine. The trials alternated, and are in their order. Each had five decisions, and no read failed.

| Commit | Slowest decision, s | Read p99, s | Reads refused | Acknowledgement p99, ms | CPU time a record, µs |
|---|--:|--:|--:|--:|--:|
| 9973fe29 (0.5.0) | 2.16, 1.53, 2.08 | 2.5, 1.7, 2.8 | 7, 4, 27 | 102, 64, 75 | 937, 885, 938 |
| f42d18be | 2.25, 2.44, 2.30 | 2.4, 3.9, 3.1 | 13, 86, 42 | 69, 108, 83 | 893, 964, 940 |

The slowest decision was slower in all three trials, by 0.2 s at the median, and more reads were refused. The cause was not profiled.

A later series of the same command, after the fixes to units, repeats, linked executions, disks and dialing:

| Commit | Slowest decision, s | Seal p50, s | Read p99, s | Reads refused | Acknowledgement p99, ms | CPU time a record, µs | Peak of a node, GiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 9973fe29 (0.5.0) | 2.61, 1.70, 1.50 | 1.03, 0.58, 0.58 | 3.4, 1.7, 1.5 | 38, 13, 1 | 132, 68, 62 | 968, 887, 876 | 5.3, 5.5, 5.8 |
| fbfc915e | 2.59, 3.45, 2.59 | 1.51, 1.83, 1.36 | 4.3, 6.7, 5.0 | 58, 119, 54 | 73, 142, 84 | 935, 1,017, 948 | 6.9, 7.0, 6.9 |

The seal takes over twice as long at the median, and the reducers 6% to 13% more CPU time. The gate after the seal is about as fast. That points to the method for scores, which now
measures workers' weights and links their executions, but it was not profiled.

The last series before release 0.6.0, without a warm-up. No read failed, and every decision equalled that of offline pooling:

| Commit | Slowest decision, s | Seal p50, s | Read p99, s | Reads refused | Acknowledgement p99, ms | CPU time a record, µs | Peak of a node, GiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 9973fe29 (0.5.0) | 2.49, 1.76, 1.84 | 0.92, 0.55, 0.64 | 2.9, 1.8, 1.7 | 41, 8, 2 | 144, 71, 68 | 956, 882, 910 | 5.9, 6.1, 5.5 |
| b81702f3 | 2.86, 2.67, 2.69 | 1.36, 1.34, 1.34 | 5.2, 4.4, 4.6 | 133, 75, 49 | 80, 76, 68 | 986, 938, 940 | 6.9, 6.6, 6.5 |

Release 0.6.0 misses the target of 2 s in every trial, where 0.5.0 met it in two of three. The few fixes after b81702f3 were not timed.
