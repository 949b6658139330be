# The CPU time of ingress, replica and archiver processes at a moderate rate

## Problem

The main job (`--shape single-task --reads-per-second 100 --node-down --metadata etcd`, 9,300 records a second) saturates its eight
live cores. Ingress, replica and archiver processes took 2.6 of them, 278 us for a record of 330 bytes that parses in 2 us.
The goal was 60 us.

Figures are us of CPU for each record, summed over the cluster; 1 us is 0.93% of a core. The machine is an Intel Xeon VM at 2.1 GHz whose
other cores were saturated, and CPython 3.11 is built without profile-guided optimization. Repeats differ by about 5%. Parts come from
a `SIGPROF` sampler in each process and from counts of calls.

## Where it goes

Removing parts of the load, on cores shared with other work:

| Load | Ingress | Replicas | Archivers | Sum | etcd |
|---|--:|--:|--:|--:|--:|
| Three large runs | 69 | 34 | 2 | 105 | 9 |
| And 300 small runs, of which 5 end each second | 91-99 | 73-81 | 4-6 | 169-186 | 36-41 |
| And 100 reads a second | 135 | 96 | 4 | 235 | 62 |

Two thirds of the time is the interpreter, and a sixth is Linux. No Python function has 4%. A peer call costs 100 to 150 us on each side,
because nearly every one wakes a process whose caches are cold. So the cost follows the number of calls, and not of records. Each second:

| Event | Count | Cause |
|---|--:|---|
| Polls of client sockets | 1,500 | Six processes, each every 2 ms |
| Appends; their batches | 330; 1,750 | A tick of each process; each run that has a record in it |
| Log commits | 200 | Two replicas, at 62 ticks and for the requests that miss one |
| Calls to replicas | 1,900 | 660 appends; the others for reads, confirmations and reducers |
| etcd requests | 300 | About 35 for the life of a run, and 9 for a list |
| Attempts to connect to the dead node | 115 | Each of 14 processes, every 0.1 s |
| `CheckArchive` | 190 | Closed streams that wait 15 s for the dead node to build their archive |

**Roofline.** `send` takes 12 to 17 us on loopback, where it also runs the client's TCP, and `recv` with the parser 6 to 10. A tick of 16 ms costs 0.4 ms in each
of six ingress processes and 1.6 ms in each of two replicas, or 37 us. That is about 60 us without any read, small run or metadata.

## Changes

| Change | Its part before | After | Cost |
|---|--:|--:|---|
| A replica skips unreachable peers in the order of archive builders | 11 | 3 | Two replicas may build one archive in a one-way partition |
| A node that has refused connections for 2 s is pinged every 0.5 s, and lists do not ask it | 5 | 1 | Its return is noticed 0.4 s later, if its announcement is lost |
| etcd requests use the client's HTTP connection, in place of aiohttp | 24 | 11 | 95 lines |
| Decoded runs are cached by their bytes and revision | 6 | 1 | Up to 1,024 values of 8 KiB in each process |
| Set operations on batches skip origins that are equal or absent | 3 | 2 | |
| With 8 to 64 small requests a tick, a process polls every 7 ms, and once more at the tick | 30 | 19 | Other requests wait 2.5 ms longer on average |

Together they took the sum from 278 us to between 239 and 250 in four trials. The median acknowledgement was 22.5 ms before, and 18.4 to 21.0 after.

The pacer tells closed-loop clients from independent ones by the spread of their arrivals. A sparse poll therefore reports the earliest time
at which a dense one would have seen its requests, or a burst would look spread and stay paced.
