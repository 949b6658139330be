# Indexes past the memory budget

## Problem

500 open runs of 40,000 workers are 167 for each of three reducers, whose indexes may take 4 GiB: 24 MiB a run. An index of means has
48 MiB, of which the 800,000 distinct keys are 24 and their hash table 8. One of pass/fail scores has about 90. So most
indexes were dropped, and each read of such a run indexed it again: 0.14 to 0.6 s of CPU, and the run's whole log from disk. The
node kept its budget, with a read p99 of 7 s.

## Options

| Option | Verdict |
|---|---|
| A smaller index | SHA-256 keys do not compress, so 24 MiB is the floor while keys are compared in full. Not built |
| 128-bit fingerprints | 36 MiB, which is still too much, and explanations and comparisons need the keys. Not built |
| Map the keys from a file | The kernel would keep the few hot pages. But a flipped bit on disk would change a result unnoticed, and an I/O error would be a `SIGBUS`. Not built |
| Write the whole index at each eviction | 40 MiB for each read, or 400 MiB/s at 10 reads a second. Not built |
| **Blocks addressed by digest** | Chosen |

An evicted index is pickled, with each array cut into blocks of 128 KiB. The digests stay in memory. They tell which blocks the file
already has, and verify each block that is loaded, so a damaged file costs a rebuild and nothing else. No code has to know which arrays are
append-only. The hash tables of keys change everywhere at each addition, so they are left out and filled again.

40,000 workers, 480 more records between evictions, CPU time on one busy core, from the page cache:

| Records | First eviction | Later ones | Load | Rebuild, without reading the log |
|---|---|---|---|---|
| Means, 90% shared | 16 ms, 36 MiB | 3 ms, 3 MiB | 12 ms | 140 ms |
| Pass/fail scores | 38 ms, 83 MiB | 8 ms, 4 MiB | 22 ms | 240 ms |
| Means, Zipf | 26 ms, 56 MiB | 6 ms, 9 MiB | 16 ms | 350 ms |

The cost is disk space, about the size of the run's archive for means, and unsynced writes beside the log's. Files are dropped when the
disk has less than four times its reserve free. A load from a cold disk was not timed.

## Result

A quarter of the job, with a quarter of the budget and 10.5 reads a second: `scenarios.open_runs --nodes 1 --node-cpus 0-3 --runs 42 --mode batch
--batch-size 20 --rate 46000 --seconds 38 --workers 45000 --read-interval 4 --cluster-options=--memory-budget-gib=2`. One unverified trial each, on a busy machine.

| Design | Read p50 | Read p99 | Reducer CPU a record |
|---|---|---|---|
| Dropped indexes, concurrent reduces | 1.2 s | 25.5 s | 47 us |
| Spilled indexes, concurrent reduces | 4.0 s | 10.8 s | 31 us |
| Dropped indexes, [one reduce at a time](reduce-scheduling.md) | 0.11 s | 9.1 s | 29 us |
| Spilled indexes, one reduce at a time | 0.06 s | 0.66 s | 19 us |

**Wrong guess:** that rebuilds were the whole cause. With them gone, a reduce of 44 ms of CPU still took 133 ms and 590 waits for the
interpreter lock. The peak resident size was the same in all four. The trial with 167 runs was not repeated.
