# Latency under gray failures

## Problem

Crashes were fast, but partitions, their healing, slow disks and a node that rejoins on an empty disk were not. The
goals: acknowledgements at p99 100 ms (150 ms in a partition) and at most 500 ms, and reads and seals within 1 s, at
60% of the peak rate. **They are missed at that rate, and many also at half of it.**

## Method

`benchmarks.scenarios.gray_failures` on three 4-core virtual machines, each with a node and an etcd member. Their
network is tunneled in user space, which took about 0.8 of a core, and the host stole up to 20%. A fault lasts 7 s, and is
followed by 6 s without one. The default Python client sends 1,000 records a second, and `tests.faults.driver` records a
history beside it. No checked history had a violation.

The main job alone ran 26,000 records a second at p99 58 ms, in one trial of 4 s from four generator machines.
So 60% is about 15,000. The client's and the driver's reads, seals, lists and exports come on top of that.

Wrong guess: the peak seemed to be 17,000 to 19,000 from one generator machine, and the client first shared that
machine. The generator's retries then filled the machine's link, and identical trials gave p99 87 ms and 2.3 s. The two
roles now run apart. Figures marked "shared" are from before that, and do not compare with the others.

## Causes and changes

| Observation | Cause | Change | Effect by itself |
|---|---|---|---|
| After each of 5 partitions, creations took 1.3 to 3.4 s (shared, 11,000/s) | The returning member deposed the leader | Pre-vote, and an election timeout of 300 ms | 0.7 to 1.4 s, on a second, slower cluster under the same faults |
| A slow disk held creations for 7.1 s (shared) | Probably etcd's leader, whose heartbeats still beat a 1 s timeout | The same | 0.7 s there; an election followed the fault |
| An election delayed acknowledgements | A process's first submission to a run [read etcd](append-pacing.md) | It asks the home group | Not isolated. With runs that turn over every 2 s, the slowest took 0.6 s before the change, because the client hedged |
| A node on an empty disk logged that healthy peers answer no ping; reads took 9 s | Pings queued behind 4 MiB fetches. After 0.3 s the replica abandoned each fetch, and sent it again | A fetch's reply counts as a ping's | Not enough: see the next row |
| At 15,000/s, partitions ended in a collapse that outlasted them: no quorum for 30 s, a replica of 6 GB, 8,000 abandoned fetches a minute | The source still sends an abandoned fetch, so its queue grew without bound, and with it the silence | Two fetches for each source; an abandoned one keeps its slot | Same load and first three faults: no collapse, replicas of 0.3 GB, about 100 abandoned fetches on each node |
| Reads went to a node that was catching up | Its reducer answered a ping between two pulls, so no hedge started | It is silent for 1 s after a fetch of 2 MiB | Not isolated |
| (From the code) a healed link stayed idle for up to 2 s | The kernel repeats a SYN after 1 s and 3 s | A new attempt every 0.2 s | Not isolated |
| (From the code) each relapse of a lossy node delayed a third of the requests | It passes `/readyz` | It gets 1/16 of its share, and 5% more for each reply | Not isolated |

The first version of the last change admitted every sixteenth request. With two or four nodes that always met the same
phase of the rotation, so the node could get nothing. The draw is now random.

A shorter `TCP_USER_TIMEOUT` was rejected by reasoning: it also ends the connection of a peer that is only busy.

## Results

Milliseconds, with all changes. The slowest is given except for p99. One trial each.

At 7,600 records a second, about 30% of the peak. After the slash is the time after the fault.

| Fault | Acknowledgement p99 | Acknowledgement | Small read | Large read | Small seal |
|---|---|---|---|---|---|
| None | 63 | 139 | 269 | 282 | 330 |
| Cut from its peers | 82 / 142 | 222 / 362 | 250 / 2,252 | 280 / 968 | 722 / 925 |
| One way, out | 84 / 138 | 156 / 294 | 2,450 / 3,094 | 2,574 / 4,382 | 759 / 709 |
| One way, in | 121 / 216 | 295 / 380 | 1,446 / 1,031 | 3,483 / 550 | 667 / 822 |
| Isolation | 74 / 104 | 148 / 127 | 327 / 642 | 155 / 578 | 241 / 623 |
| Pause | 127 / 195 | 204 / 279 | 3,530 / 3,253 | 4,353 / 12,656 | 1,383 / 1,868 |
| Disk at 20 operations a second | 151 / 159 | 206 / 257 | 1,669 / 3,626 | 8,092 / 9,561 | 1,174 / 1,393 |
| 10% packet loss | 120 / 133 | 324 / 186 | 1,928 / 1,433 | 1,459 / 2,797 | 1,059 / 609 |
| Power loss | 150 / 175 | 225 / 212 | 665 / 549 | 1,282 / 513 | 666 / 705 |
| Empty disk, 14 s | 431 | 533 | 1,018 | 1,657 | 1,285 |

The faults followed one another, so a row can include work left by the one before. The generators' 40,000-worker seals
took up to 2.7 s in the pause and 17 s on the slow disk.

At 15,100 records a second:

| Phase | Acknowledgement p99 | Acknowledgement | Small read | Large read | Small seal |
|---|---|---|---|---|---|
| No fault | 276 | 431 | 676 | 687 | 614 |
| Cut from its peers | 132 | 244 | 1,476 | 1,272 | 741 |
| One way, out / in | 500 / 595 | 741 / 908 | 18,290 / 17,000 | 17,118 / 19,697 | 5,540 / 7,594 |
| After each of the three | 282-703 | 485-825 | 9,513-22,055 | 12,549-24,778 | 1,409-7,152 |

## What remains

- At 15,100 a second the machines had 14 to 25% idle time, mostly, and the goal was missed without a fault. After the first
  fault each node's one reducer used 60 to 98% of a core and kept growing. The likely cause is that a takeover indexes
  the runs again and the returning node does so too, with no spare CPU to work off either. It was not profiled.
  The same may explain the long reads at 7,600 a second, where 24 large runs were open. The silence after a large fetch
  causes further takeovers, so it may cost more than it gains: measure it by itself.
- A new client knows no latency, and waits three times `failover_seconds` before it hedges. So a sandbox whose first
  node is cut off needs 300 to 500 ms. A shorter wait would double the requests of all new clients under overload.
- The etcd client tries a member at 0, 0.25, 0.5, 0.75 and 1.25 s, so an election can still cost a seal over 1 s.

The long reads did not appear on one machine. With three nodes of two cores, 24 open runs and one node paused for 7 s, the
slowest read took 0.6 s at 22,000 records a second, and 2.6 s at 30,000, where the two remaining nodes were overloaded (one
trial each). The profile must therefore be taken on separate machines. Untested guess: their first touch of fresh memory is slow,
and a takeover allocates whole indexes.
