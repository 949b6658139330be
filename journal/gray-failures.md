# Latency under gray failures

## Problem

Crashes were fast, but partitions, their healing, slow disks and a node that rejoins on an empty disk were not. The
goals: acknowledgements at p99 100 ms (150 ms in a partition) and at most 500 ms, and reads and seals within 1 s, at
60% of the peak rate. **They are missed at that rate**, where two of these machines are saturated, and reads of large runs take up to a minute. At half that rate, the fastest of three
clusters keeps every acknowledgement of a warm client within 500 ms and all but one row of reads and seals within 1 s. It meets the p99 only in partitions.

## Method

`benchmarks.scenarios.gray_failures` on three 4-core virtual machines, each with a node and an etcd member. Three such
clusters, A, B and C, run side by side and give the three trials. A fault lasts 7 s on the node with the first name, and is
followed by 7 s without one (14 s after a power loss). The faults follow one another, so a row can include work left by the one before.
Three generator machines keep 24 runs of 40,000 workers open. The default Python client sends 1,000 records a second, creates and seals two
small runs a second, reads 12 times a second and lists the open runs. `tests.faults.driver` records a history beside it.
No history had a violation, but for two that we spoiled by erasing all disks during their final audit. Every violation in those is later than the erasure.

The machines are slow and uneven. Their network is tunneled in user space, their disk is a loop device, and the host
stole between 0 and 55% of a core from second to second. The same cluster's p99 without a fault varied by a factor of two between trials.

The main job alone, from the same generators. Each cell is the acknowledgement p99 in ms, in one trial of 13 s:

| Offered a second | A | B | C |
|---|---|---|---|
| 15,000 | 77 | 56 | 61 |
| 20,000 | 808 | 76 | 92 |
| 25,000 | 213 | 126 | 103 |
| 30,000 | 28,100 served | 28,300 served | 1,369 |

So the peak is 25,000, and 60% is 15,000. The client's and the driver's other requests come on top of that, and they are not small. At 15,000,
a node of C had 1.3 to 2.0 idle cores under the main job alone, and 0.8 to 1.3 in this scenario. That is what the main job alone leaves at its peak.

Wrong guess: the peak seemed to be 17,000 to 19,000 from one generator machine, and the client first shared that
machine. The generator's retries then filled the machine's link, and identical trials gave p99 87 ms and 2.3 s. The
roles now run apart. Figures marked "shared" are from before that, and do not compare with the others.

## Elections and fetches

| Observation | Cause | Change | Effect by itself |
|---|---|---|---|
| After each of 5 partitions, creations took 1.3 to 3.4 s (shared, 11,000/s) | The returning member deposed the leader | Pre-vote, and an election timeout of 300 ms | 0.7 to 1.4 s, on a second, slower cluster under the same faults |
| A slow disk held creations for 7.1 s (shared) | Probably etcd's leader, whose heartbeats still beat a 1 s timeout | The same | 0.7 s there; an election followed the fault |
| An election delayed acknowledgements | A process's first submission to a run [read etcd](append-pacing.md) | It asks the home group | Not isolated. With runs that turn over every 2 s, the slowest took 0.6 s before the change, because the client hedged |
| A node on an empty disk logged that healthy peers answer no ping; reads took 9 s | Pings queued behind 4 MiB fetches. After 0.3 s the replica abandoned each fetch, and sent it again | A fetch's reply counts as a ping's | Not enough: see the next row |
| At 15,000/s, partitions ended in a collapse that outlasted them: no quorum for 30 s, a replica of 6 GB, 8,000 abandoned fetches a minute | The source still sends an abandoned fetch, so its queue grew without bound, and with it the silence | Two fetches for each source; an abandoned one keeps its slot | Same load and first three faults: no collapse, replicas of 0.3 GB, about 100 abandoned fetches on each node |
| (From the code) a healed link stayed idle for up to 2 s | The kernel repeats a SYN after 1 s and 3 s | A new attempt every 0.2 s | Not isolated |
| (From the code) each relapse of a lossy node delayed a third of the requests | It passes `/readyz` | It gets 1/16 of its share, and 5% more for each reply | Not isolated |

The first version of the last change admitted every sixteenth request. With two or four nodes that always met the same
phase of the rotation, so the node could get nothing. The draw is now random.

A shorter `TCP_USER_TIMEOUT` was rejected by reasoning: it also ends the connection of a peer that is only busy.

## The collapse of the reducers

With those changes, one partition at 15,000 a second still began a collapse that lasted as long as the load: reads of 20 to 55 s, seals
of 10 to 20 s, and acknowledgements of up to 26 s, once the client's 200 connections were all in use. We profiled the nodes, and logged
every slow peer call and the reducers' queues.

| Observation | Cause | Change |
|---|---|---|
| Reducers had a growing backlog at 55 to 70% of a core, with five runnable threads | Contention for the interpreter lock multiplied the CPU time of a reduce by up to 13 | [One operation at a time](reduce-scheduling.md#one-operation-at-a-time) |
| Counting progress took 18% of a reducer's samples, and was repeated from nothing after each takeover | A list expanded every record, and decoded its path in Python | It counts from the run's index if there is one, and otherwise from coded batches. Waiting counts of a run are merged |
| One list a second caused up to 49 counts a second on one node | A list outlasts four submissions, so the client hedged each on every node | Only submissions and lookups of one run are hedged early |
| One of the two remaining reducers got all of the failed one's runs | Every run had the same successor | A hash of the run chooses it |
| After a partition, reads waited 3 to 4 s for the *healthy* replicas | The cut node had stored every refused submission locally. A read's union included them, and its peers had to pull them | A node that has reached no majority for 1 s sends nothing, and answers 503 after 50 ms |
| Appends to a healed node took 1.4 s | Up to 16 MiB from each ingress process had queued for it | A replica that is silent for 0.3 s is asked only if the others give no majority |
| Reads waited 3 s for a returning node's reducer | It pulled its whole backlog first. Its silence after each large fetch started a hedge only 0.3 s later | It refuses at once if it lacks over 128 batches of the run. The silence is gone |
| (From the code) slow calls caused pings in proportion to their number | Each call began a new probe as soon as the last was answered | One ping in 0.1 s, and none after another reply |
| A node on an empty disk caused 1,300 appends a second from each node, and acknowledgements of 12 s | When its refusal was in the first majority, each run's batch was sent again by itself | The quorum waits for the third replica while that is responsive, for up to 1 s |
| (From the code) an election cost a seal 1.25 s | The fourth attempt went to the old leader again | Later rounds try it last |
| A new client waited 300 to 500 ms for a cut or isolated node | See the fifth row. A connection attempt was hedged like a request | An attempt without a connection is hedged after 0.1 s |
| (From the code) a third of the requests of 0.25 s were delayed when a fault began | A hedge waited for four times the mean latency | Twice, if only other nodes have answered later requests |

The changes were measured in groups, since two trials of one design differ by more than most single changes. The table in the other entry has those steps.

Failures and wrong guesses:

- **First touch of memory.** 256 MiB took 0.19 to 0.80 s to touch the first time, and 0.11 to 0.23 s again at once. But growing arrays had 2.4% of the reducers' samples, and
  the collapse was the same on machines that had already run trials. We did not touch memory before the trials.
- **The reducers' priority.** Niceness 0 on one cluster, in one trial, gave results between those of the other two.
- **One backlog fetch at a time, and refusing every reduce that lacked a batch meanwhile.** The returning node's reducer then stayed at 10 to 17% of a core for the whole
  trial, while the other two were saturated. It now has two fetches of 1 MiB in flight, and refuses only the runs that are behind. The price of any pacing is a longer
  recovery: a wiped node had not caught up 17 s after its start, at 15,000 a second.
- **Waiting only 0.1 s for the third replica after a refusal.** Once that replica was slower, the repeated appends kept it so.
- **Refusing at once when isolated.** The first request after a heal then failed, which a test forbids. Hence the 50 ms.

## A warm standby

A [standby](serving-reads.md#a-warm-standby) for every run has its second reducer index it too, so that a takeover rebuilds nothing. One trial on each of B and C at 15,000 a second, over the first five faults:

| | Without | With |
|---|---|---|
| Slowest read in the first fault, B / C | 2.5 / 6.1 s | 1.7 / 1.2 s |
| Slowest read afterwards | 48 / 2.8 s | 29 / 2.5 s |
| Acknowledgement p99 on C | 133 to 211 ms | 177 to 278 ms |
| Reducer CPU without a fault, mean of six nodes | 34% of a core | 40% |

It helps the first takeover. But it doubles the indexes' memory and the cost of indexing in every cluster, all the time, and it takes that CPU from two nodes that have none to spare. We did not keep it.

## Results

Milliseconds, on A / B / C. Each figure is the slowest, except for p99. "New client" is the first submission of a client that knows nothing about the nodes. Reads include
those of the large runs. All 504 large seals equaled an offline pooling of their records.

At 15,000 records a second, 60% of the peak:

| Fault | Acknowledgement p99 | Acknowledgement | New client | Read | Small seal | Large seal |
|---|---|---|---|---|---|---|
| None | 140 / 173 / 113 | 253 / 340 / 238 | 131 / 206 / 134 | 513 / 782 / 474 | 703 / 911 / 611 | - / - / - |
| Cut from its peers | 258 / 393 / 222 | 396 / 571 / 435 | 517 / 595 / 531 | 2,943 / 13,687 / 1,079 | 2,566 / 3,535 / 1,161 | 3,034 / 19,506 / 976 |
| ... after it | 275 / 295 / 190 | 407 / 488 / 292 | 332 / 288 / 211 | 3,105 / 26,684 / 758 | 1,883 / 3,283 / 993 | - / - / - |
| One way, out | 259 / 331 / 242 | 344 / 585 / 484 | 541 / 586 / 521 | 5,590 / 30,454 / 860 | 3,284 / 3,134 / 813 | 4,608 / 11,062 / 1,738 |
| ... after it | 253 / 323 / 163 | 400 / 483 / 234 | 324 / 302 / 234 | 5,881 / 36,005 / 1,876 | 1,972 / 3,550 / 922 | 5,458 / 15,516 / 1,621 |
| One way, in | 353 / 473 / 198 | 583 / 683 / 323 | 580 / 544 / 485 | 19,514 / 40,753 / 1,030 | 2,724 / 3,002 / 1,082 | - / - / - |
| ... after it | 257 / 295 / 257 | 436 / 496 / 339 | 324 / 380 / 293 | 17,017 / 19,809 / 7,069 | 3,527 / 2,997 / 1,883 | 5,193 / 15,986 / 2,747 |
| Isolation | 352 / 351 / 260 | 473 / 515 / 391 | 440 / 386 / 315 | 25,888 / 46,842 / 7,719 | 3,364 / 5,883 / 1,307 | 10,014 / 14,910 / 2,512 |
| ... after it | 291 / 318 / 198 | 428 / 504 / 275 | 394 / 463 / 281 | 17,630 / 43,611 / 2,600 | 3,439 / 4,316 / 801 | - / - / - |
| Pause | 421 / 300 / 222 | 610 / 423 / 320 | 533 / 505 / 475 | 19,236 / 32,115 / 1,040 | 5,359 / 4,026 / 955 | 13,769 / 16,801 / 1,468 |
| ... after it | 314 / 276 / 249 | 460 / 489 / 542 | 322 / 294 / 324 | 25,068 / 48,432 / 12,549 | 4,099 / 3,728 / 1,654 | - / - / - |
| Slow disk | 318 / 299 / 249 | 429 / 473 / 348 | 286 / 296 / 317 | 26,558 / 52,521 / 25,512 | 2,463 / 4,768 / 3,215 | 26,030 / 19,312 / 7,284 |
| ... after it | 304 / 308 / 206 | 711 / 403 / 351 | 367 / 264 / 248 | 27,175 / 42,289 / 40,461 | 2,464 / 5,453 / 3,089 | - / - / - |
| 10% packet loss | 393 / 321 / 373 | 695 / 483 / 597 | 611 / 439 / 339 | 19,312 / 47,276 / 41,303 | 3,464 / 4,400 / 2,095 | - / - / - |
| ... after it | 358 / 295 / 301 | 667 / 436 / 390 | 348 / 356 / 320 | 27,850 / 35,821 / 42,860 | 3,786 / 7,323 / 2,625 | 1,738 / 24,767 / 14,762 |
| Power loss | 1,355 / 1,811 / 485 | 1,507 / 1,938 / 582 | 582 / 590 / 365 | 50,016 / 57,216 / 36,814 | 4,187 / 6,817 / 4,795 | - / - / - |
| ... after it | 2,428 / 3,777 / 486 | 2,623 / 4,208 / 566 | 418 / 472 / 436 | 41,662 / 41,965 / 35,471 | 6,215 / 7,770 / 5,980 | 22,421 / 24,279 / 17,658 |
| Empty disk | 4,216 / 8,094 / 499 | 4,566 / 9,024 / 589 | 529 / 557 / 623 | 26,202 / 38,503 / 29,381 | 4,555 / 8,230 / 6,438 | 11,062 / 20,913 / 14,910 |

The same code ran once more on each cluster, a quarter of an hour earlier, with the pauses of the benchmark's garbage collector. Before the power loss, its p99 was 321 to 633 / 265 to 673 / 133 to 295 ms,
and its slowest read 15 / 48 / 14 s. So the reducers' backlog still outlasts a fault at this rate. What has changed is that acknowledgements no longer follow it until
the power loss, and that small seals stay within 9 s.

At 7,500, with the pauses of the benchmark's garbage collector that are described below:

| Fault | Acknowledgement p99 | Acknowledgement | New client | Read | Small seal | Large seal |
|---|---|---|---|---|---|---|
| None | 84 / 81 / 57 | 206 / 202 / 107 | 82 / 89 / 69 | 419 / 231 / 286 | 362 / 469 / 317 | - / - / - |
| Cut from its peers | 164 / 181 / 75 | 252 / 289 / 145 | 511 / 501 / 380 | 570 / 2,805 / 469 | 758 / 1,254 / 411 | - / - / - |
| ... after it | 80 / 175 / 81 | 138 / 299 / 151 | 118 / 260 / 119 | 368 / 1,244 / 182 | 414 / 1,008 / 430 | - / - / - |
| One way, out | 172 / 140 / 72 | 321 / 203 / 96 | 474 / 453 / 414 | 605 / 1,108 / 337 | 614 / 762 / 300 | - / - / - |
| ... after it | 120 / 174 / 97 | 165 / 266 / 139 | 171 / 167 / 133 | 841 / 1,188 / 236 | 586 / 1,264 / 415 | 784 / 858 / 582 |
| One way, in | 170 / 147 / 151 | 253 / 228 / 209 | 517 / 466 / 536 | 893 / 734 / 694 | 1,040 / 821 / 687 | - / - / - |
| ... after it | 153 / 174 / 91 | 263 / 285 / 119 | 220 / 271 / 115 | 1,600 / 816 / 231 | 939 / 939 / 534 | - / - / - |
| Isolation | 154 / 187 / 114 | 279 / 235 / 159 | 287 / 344 / 240 | 687 / 1,136 / 351 | 920 / 874 / 434 | - / - / - |
| ... after it | 231 / 173 / 130 | 474 / 235 / 206 | 321 / 319 / 208 | 1,945 / 1,244 / 486 | 1,617 / 575 / 655 | 1,809 / 1,654 / 901 |
| Pause | 242 / 233 / 134 | 325 / 286 / 222 | 508 / 508 / 326 | 880 / 1,181 / 355 | 1,216 / 871 / 585 | 1,527 / 784 / 866 |
| ... after it | 166 / 210 / 166 | 271 / 290 / 224 | 215 / 283 / 329 | 459 / 782 / 667 | 662 / 810 / 802 | - / - / - |
| Slow disk | 246 / 227 / 137 | 312 / 287 / 230 | 280 / 217 / 146 | 915 / 10,627 / 485 | 839 / 2,044 / 470 | - / - / - |
| ... after it | 180 / 189 / 137 | 247 / 277 / 174 | 180 / 114 / 136 | 656 / 6,599 / 579 | 527 / 1,515 / 486 | - / - / - |
| 10% packet loss | 167 / 191 / 164 | 309 / 361 / 215 | 242 / 524 / 295 | 510 / 1,143 / 483 | 872 / 886 / 340 | - / - / - |
| ... after it | 198 / 175 / 133 | 334 / 243 / 174 | 202 / 229 / 146 | 796 / 562 / 220 | 715 / 709 / 285 | - / - / - |
| Power loss | 375 / 300 / 237 | 460 / 412 / 288 | 378 / 296 / 287 | 2,781 / 5,832 / 660 | 1,834 / 2,268 / 513 | 2,229 / 4,941 / 832 |
| ... after it | 272 / 235 / 232 | 392 / 445 / 295 | 293 / 289 / 274 | 5,734 / 6,571 / 2,869 | 1,355 / 1,382 / 844 | 776 / 2,858 / 746 |
| Empty disk | 482 / 396 / 280 | 581 / 517 / 370 | 485 / 422 / 306 | 1,845 / 4,099 / 982 | 1,238 / 1,528 / 650 | 1,383 / 2,018 / 655 |

With two of three disks wiped, and no load, every submission, read and seal at every node of the three clusters got 503 within 216 to 277 ms.

## What limits it

- **CPU.** During the pause at 15,000, the remaining nodes of A and B had 0.4 to 0.6 of their four cores idle, and those of C 0.8, in the earlier trial. In percent of a core: ingress 60 to 86, replica 30 to 34,
  reducer 39 to 50, tunnel 46 to 50, etcd 12 to 19, stolen 6 to 27, and the rest in the kernel's threads. Both replicas must now answer, and an append passes through a run queue at every hop. Its median
  doubles, from 30 to 45 ms to 60 to 100. A seal is about ten such hops in sequence, with three commits in etcd.
- **The reducer's share.** Its threads waited in run queues for 1.5 to 3 times as long as they ran, so a reducer got 0.4 to 0.6 of a core however much work it had. Its event loop took a quarter of that.
  After a takeover that is less than the reads need. The large reads then wait longest, by design.
- **The link.** Two nodes receive 7,500 records of 13.6 KB a second each. Three nodes saturated at about 9,500 each.
- **The client's 200 connections.** At 1,000 records a second it queues once the mean latency exceeds 200 ms, which turns a slow cluster into acknowledgements of seconds. "New client" shows the nodes' own latency in those rows.
- **A new client** still needs 0.3 s before it hedges, if its node accepts the connection and is paused, or has been cut off for less than 1 s. A shorter wait would double the requests of all new clients under overload.
- **Drift without a fault.** In a control of 150 s at 7,500, the Python client's p99 rose from 68 to 82 ms to 205 to 293 ms. A generator's rose from 57 to 66 ms to 89 to 155 ms.
  The difference was probably the benchmark's own garbage collection, whose pauses grew with its samples. It no longer tracks them, but we did not repeat the control. The rest is in the nodes: a replica's CPU rose from 38 to 47% of a core, and its
  commits had become too slow to run on the event loop. We did not find out why. So the later rows of each table are worse for their position too.
- **Not explained:** a power loss is worse than a pause in every trial. Profiles of the remaining ingress and replica processes in both showed no function that was heavier.
