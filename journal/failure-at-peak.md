# A failure at peak traffic

## Problem

With one of three nodes dead at 60% to 70% of the peak rate, acknowledgements took seconds, and still did half a minute after the node's return. The goals: a p99 of 250 ms during any
fault and its catch-up at 60% of the peak; normal latency within 5 s of the return at 70%; and 90% of the peak served at three times the capacity.

All figures are single trials on three nodes of two cores with pass/fail scores, on a virtual machine of 32 cores that ran other work. The speed of a core varied by a quarter
within minutes, so only large differences count. The peak was 39,000 records a second at the start, and 41,000 to 43,000 at the end. The *eager* generator retries at once.
The other follows the Python client's rules.

**Roofline.** A record costs the ingress 62 to 75 us, each replica 11, the reducers 55 to 70 and the archiver 15. A node of two cores has one ingress process, which sets the peak. At 60% of it, the two
remaining ones are at 90% of their capacity, and all processes together need about four cores: all that two nodes have. At 70% they are above their capacity. So acknowledgements stay fast only if reduces wait.

## Causes

The catch-up itself was a wrong guess. It adds 12% to 25% of a core at one source replica for 5 to 15 s, and is unchanged. It only started failures that then sustained themselves.

| Observation | Cause | Change | Effect by itself |
|---|---|---|---|
| The returned node's ingress used no CPU time | The generator failed one probe a second on each of its 1,024 dead connections | It drops them together | The node gets its share. Every row below has this fix on both sides |
| 912,000 refusals in 45 s | After 0.5 s of queueing, a wait of 0.1 s got 429. A refusal costs a fifth of a record, and its request returns | Refuse after 1 s (0.5 s in this trial), and at most one request in eleven | Eager, kill at 27,000/s: p99 from 2,975 to 1,026 ms in the fault, and from 4,298 to 255 ms after it |
| Ingress and replica summed to one core, while the reducers had the other | Wakeups put both on the same core, because no core was idle | [Throttle](#cpu-priority) the reducers and the archiver | Eager, kill at 27,300/s: 136 ms in the fault and 205 ms after it. The reducers changed too, but not their CPU time |
| Saturated by clients that hedge, the cluster served 32,600/s, with 73,000 hedges in 10 s. After one slow second with a node down, it stayed at 17,000/s | A busy node lost races and was avoided. That overloaded the next one, and hedged all requests in flight outside the budget | Choose the node with the fewest requests in flight. A lost race counts only if the node answered nothing meanwhile | 38,300/s and 3,800 hedges |
| Without a fault, new clients at 26,000/s had a p99 of 1.7 to 2.6 s, and 25,000 hedges in 5 s | A connection that took 0.1 s was hedged outside the budget. Each hedge closes a connection, so more are opened | That hedge needs the budget if the node has answered meanwhile | 38 to 81 ms, and no hedge |
| A rolling restart at 23,400/s had a p99 of 6 s with those clients, and 108 ms with eager ones | Clients avoided a node until it was ready, which is when the next one stops | `/readyz` says `is_catching_up`, and clients then return | 84 ms. The same trial shortened the throttle's pauses from 50 to 25 ms |
| (From the code) a hedged request was parsed twice | A closed connection was dropped only in a standing queue | Drop it after a wait of 50 ms | Not isolated |
| Opening descriptors stalled for 19 to 35 ms at 256, 512 and each further power of two | Linux waits for an RCU grace period when a threaded process doubles its descriptor table. A failover opens thousands of connections | Grow the table at the start | Not isolated |

## CPU priority

Two nodes, with each setting applied from outside for 12 to 16 s of one load. Ranges are over windows of 4 s.

| Setting for reducers and archiver | p99 at 24,000/s, ms | Time that the ingress waits for a core | Verdict |
|---|--:|--:|---|
| Niceness 2 and 10, as before | 127-293 | 8-24% | |
| Niceness 8 and 12 | 153-262 | 17-26% | No gain |
| The same with `SCHED_BATCH` | 238-320 | 11-23% | No gain |
| Niceness 19 | 101-147 | 7-15% | Any other busy process would stop the seals |
| They and the replica confined to one core, and the ingress to the other | 71-82 | 0% | Needs no privilege. But it left a fifth of a core idle, and a larger node has no such split: its replica needs a core |
| `SCHED_IDLE` | 54-70 | 2-3% | Chosen, but only while an ingress process starves |

Also tried, at 26,000/s: pinning only the ingress and the replica (p99 of 0.9 to 2 s), or only the background processes (0.7 to 2.4 s), and suspending those for half of the time with `SIGSTOP`
(`experiments/suspended_reducers.patch`, 3 s). The suspended reducers used as much CPU time as before, probably by running several threads at once when they resumed.

A permanent `SCHED_IDLE` would stop seals beside any busy process of the same cgroup, and in a burst of TLS handshakes. So an ingress process that has had a backlog and under 90% of a core for 15 ms
signals the supervisor, which sets that policy for 0.2 s and then lifts it for at least 25 ms. Lifting it needs `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20. A node that has neither never throttles.
We ran it with the capability and with neither. The limit's effect is from the kernel's source.

**Cost.** Reads and seals wait instead. With a node down at these rates, the slowest took 3 to 14 s, against 1.5 to 4 s before.

## Overload

[Prompt refusal](ingress-admission.md) of all excess cannot serve 90% of the peak. Leaving it unread is free, and runs still take turns, so requests now wait and the two modes of refusal are one.
A client with a pool then queues its own calls. How soon latency recovers depends on that queue: it takes about the clients' timeout.

With eager clients, the cluster served 47,100 records a second of 51,600 offered, and 44,300 of 129,000. With the Python client's rules and a timeout of 1 s, it served 37,500 and 31,500 in two trials, of a peak
near 43,000. The generator lagged by 2 and 5 s in those. Latency was normal 2 s and 1 s after the load fell.

## Results

Every trial of the final client: `benchmarks.scenarios.node_failure --scores pass-fail --load-fraction 0.6 --fault-seconds 15`, which measures the peak just before. No other node failed a readiness probe.

| Fault | Peak a second | p99 in the fault, ms | p99 in the catch-up, ms | Generator's lag at p99, ms |
|---|--:|--:|--:|--:|
| Kill | 39,600; 46,000 | 77; 56 | 80; **262** | 2; 3 |
| Wipe | 40,200; 48,000 | 66; 123 | 78; 118 | 3; 4 |
| Pause | 42,700; 48,200 | **996**; 45 | **866**; 60 | 36; 1 |
| One-way partition | 43,400; 49,000 | **2,640**; 58 | **2,038**; 53 | 52; 3 |
| Slow disk | 37,800 | 60 | 96 | 6 |
| Rolling restart | 42,900; 52,700 | **486**; 116 | 53; 40 | 4; 2 |

The second trials ran on a quieter machine. Only the second wipe compared its sealed results with offline pooling, and all 27 were equal. With a tenth of its capacity to spare, a cluster whose cores slow down by that much builds a backlog.

At 70% of 46,200, a kill had a p99 of 491 ms, and the slowest acknowledgement took 703 ms. Latency was normal 6 s after the node's command was started. A start takes about 4 s of that.

## Results on nodes of four cores

After the changes to [scheduling](serving-reads.md) and to peer calls, the scenarios ran again on an otherwise idle 32-core virtual machine, with three nodes of four cores on one disk, and the default fault of 20 s.
No code was changed for them. Only the second kill and the second TLS burst compared their sealed results with offline pooling; all 79 and 16 were equal.

| Fault at 60% of the peak | Peak a second | p99 in the fault, ms | p99 in the catch-up, ms | Slowest seal in the fault, s |
|---|--:|--:|--:|--:|
| Kill | 58,100; 91,300 | 43; 73 | 67; 66 | 0.4; 1.5 |
| Wipe | 102,900 | 152 | 81 | 0.7 |
| Pause | 93,000; 80,200 | 90; **486** | 66; 63 | 1.3; 1.4 |
| One-way partition | 91,200; 95,300 | 76; 81 | 65; 49 | 2.5; 1.1 |
| Slow disk | 96,500 | 68 | 65 | 1.3 |
| Rolling restart | 99,400; 92,600 | 150; 108 | 67; 78 | 3.1; 2.8 |

The two lowest peaks are of the first trial on a new machine. The slow pause was one of them, and its cause was not found.

**A kill at 70% misses its target.** Latency counts as normal once every later second has a p99 of at most 250 ms.

| Trial | Offered a second | p99 in the fault, ms | p99 in the catch-up, ms | Seconds from the start command until normal |
|---|--:|--:|--:|--:|
| One shared disk | 68,600; 68,000; 68,000; 65,700 | 308; 593; 337; 333 | 841; 808; 320; 152 | **28; 28; 23**; 1 |
| The same on tmpfs | 68,000 | 340 | 80 | 0 |
| No fault | 69,500 | | | 0, but the worst second had 247 ms |

In the second and third trial, which recorded a timeline, the p99 was 60 to 120 ms from 9 s after the start command, and rose again at second 53, when the six quiet runs are sealed together. That second is also the worst without a fault. The three nodes then
write 330 to 430 MB/s to one disk. The archivers were nearly idle, probably because they [defer](long-trials.md) to a congested log, so the returning node copies batches in place of the smaller archives, and is ready only after the load. Nothing was changed: seals take precedence
on purpose, and slower copying would prolong the time with two copies. Nodes with a disk each were not measured.

At three times the capacity, clients that give up after 1 s were served 86,200 and 84,500 records a second, which is **88% and 85%** of the peak of the preceding trial. The generator lagged by 1.4 and 4.7 s. Latency was normal 2 s after the load fell.
Eager clients with a timeout of 15 s were served the peak rate, but their own queue was still 21 s long 10 s after the load fell.

None of 100,000 TLS sandboxes failed in two trials. The slowest took 3.8 and 6.3 s.
