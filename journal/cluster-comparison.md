# Comparing two runs in the cluster

## The problem

`forkline compare` downloaded both runs and pooled them three times: 108 s and 7.3 GB for two runs of
400,000 workers. The goal was under 2 s at 40,000, with a client whose memory does not grow.

## Design

A pair must meet in one reducer, and the two runs may share no node.

| Option | Outcome |
|---|---|
| Send each test's mean up the tree | 800,000 IDs for a run of 40,000; IDs must stay in their partition |
| Send the second run's index | It would reuse a warm index, but its hash table is seeded for one process, and an archived baseline has no index. Not built |
| **Copy the second run as it is stored** | 52 MB of log in 0.2 to 0.3 s, or a 15 MB archive. The same reader serves rosters |

The copy goes through the other group's reducers, not its replicas, which acknowledge writes. It is
written to an unnamed file, so the code that reads and verifies local files reads it unchanged.

Scored runs keep separate indexes, built in two threads. Means also need the union of the runs. Rather
than build a third index, both go into one, and the three record sets are subsets of it. The first
record of the first run selects the way; a run that turns out to be mixed is indexed again.

The tree encodes any dataclass of arrays, and a query merges its own answers, so the per-test method
needed no change in `reduce/`.

## Speed

Pass/fail runs of 40,000 workers with 200 tagged tests. The 32-core virtual machine had a load average
of 10 to 50 throughout, and equal work differed by a factor of 2 in CPU time.

| Change | Alone |
|---|---|
| Intern each key once for the evidence and score indexes | Evidence index 0.25 to 0.10 s a run |
| Compare a test's tags with its known bytes before parsing and hashing them | Score kernel 0.45 to 0.30 s |
| Keep an archived run's index for 60 s | A second comparison takes 0.7 to 1.0 s |
| Decode ahead in a second thread | Slower in most of 18 trials, with more CPU time. Removed |
| Three partitions instead of one | 3.3-4.1 to 2.8-3.0 s, for twice the CPU time. Not adopted |
| Chunks of 8 MiB instead of 1 MiB | No difference above the noise |

Wrong guess: that two indexing threads wait for the GIL. Their wall time equalled their CPU time.

The goal is met for indexed runs, and missed for cold scored ones ([figures](#figures-by-run-size)). In a lone reducer
a cold comparison took 1.5 s when its memory had just been in use, and 2.0 to 2.4 s otherwise, with
1.4 s of system time for 70,000 to 90,000 page faults. In a cluster it took 3 to 4 s; the rest of that
difference was not traced. Untried: size the index's arrays from the archive's record count, and store
each test's mean with a sealed run, so that the default comparison needs no index.

## Figures by run size

`python -m benchmarks.scenarios.comparison SIZE`, in seconds, for two runs of 200 tagged pass/fail tests
a worker, or with `--scores none` of means. The 32-core machine was busy with other jobs, with a load
average of 10 to 40. Ranges cover 2 to 4 measurements, on the same nodes and on two groups (`--groups 2`).
Figures with an asterisk were measured on 0.2.0; the other comparisons are single trials.

| Request | Scores, 40,000 | Means, 40,000 | Scores, 400,000 |
|---|---|---|---|
| Compare, both indexes in the reducer | 0.6 | 0.3 to 0.5\* | 5.9 to 6.7\* |
| Compare open runs for the first time | 1.4 | 2.6\* | 9.5\* |
| Compare archived runs, no index | 3.0 to 4.0\* | 1.6 to 1.7\* | 26\* |
| Peak memory of `forkline compare` | 42 MiB | 42 MiB | 43 MiB |
| Missing workers of an open run | 0.05 to 0.09 | 0.05 to 0.06 | 0.6 to 1.0 |
| Missing workers of an archived run | 0.5 to 0.6 | 0.2 | 5.5 |

## Second pass over cold comparisons

Cold comparisons of 40,000 scored workers took 0.9 to 1.9 s. **Wrong guess:** that [one operation at a time](reduce-scheduling.md)
had serialized the two rebuilds. A trace of each job's wall time, CPU time, page faults and context switches showed them
side by side. But each took 1.3 to 1.5 s, where one thread alone needs 0.56 s, and the method then took 0.35 s.

The trials compare two archived runs again and again, with the indexes' expiry shortened to 0.5 s and `--processes 4`. Other
jobs ran on the machine, and the same code differed by 0.5 s between clusters, so the trace's counters are the better evidence.

| Cause | Change | Effect |
|---|---|---|
| Two indexing and two reading threads waited for the interpreter lock about 16 times a chunk | A rebuild joins buffers and takes chunks of 8 MiB | Context switches a side: 2,400 to 200-500. With the next row, the median of 14 comparisons fell from 1.60 to 1.26 s |
| `np.flatnonzero` of each slice mispredicted its branches, and the join of tags converted to int64 | A branch-free kernel, and `take` | About 90 ms of the method's 540 ms of CPU in a profile |
| A record set and its cached factors formed a reference cycle, which held the score log. So an expired index returned 91 of its 366 MiB to the mapping pool, and the rest at a full garbage collection | The cached factors refer to a copy | System time a side: 230-510 to 10-70 ms. Median of 6 comparisons: 1.0 s, from 1.4 s |
| Doubling wrote each array's pages twice | Arrays grow to the length that the record count predicts | System time a side in a reducer's first comparison: 530-650 to 380-580 ms. Nothing once the pool has the mappings |

The cycle was made by every scored reduce, and the memory that it held was outside the budget. We found it only because presized arrays
gained nothing, and a log of the pool showed it nearly empty.

| Not adopted | Why |
|---|---|
| No read-ahead thread | 1.3 to 1.9 s against 1.3 to 1.8 s; with large chunks 1.1 to 1.8 s against 1.1 to 1.5 s. Four trials each |
| Chunks of 16 MiB | 1.2 to 1.8 s, and each step delays a small read for longer |
| Keep a slice's gathered columns for its second round | About 18 ms of CPU, for 16 bytes for each test and tag |

What remains is 0.45 s for the rebuilds and 0.33 s for the method, of which the twelve slices are over half. A reducer's first comparison
also touches about 400 MiB of new pages, which takes 0.4 to 0.6 s on each side on this virtual machine. So the goal of 1 s is
met by about half of the cold comparisons and missed by a reducer's first ([figures](release-measurements.md#scenarios)). Storing each test's
mean with a sealed run would remove the rebuilds and the new pages, and was not built.
