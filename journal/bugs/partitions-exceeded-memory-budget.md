# All partitions of a run were in memory at once

**Found by** an independent tester (a model).

**Symptom.** Under a budget of 0.25 GiB, one read of 5,000 records with `partition_count` 64 took 1.4 GiB in each reducer. So did
120,000 workers of 200 mostly private tests, without that option.

**Causes.** The tree kept a snapshot of every partition until the reduce ended, and a snapshot holds the arrays of its index, so
evictions freed nothing. Each partition repeats 192 bytes for each record and metric. The root held the answers of all partitions.
Builds were admitted by record count, so 4,999 large records skipped the admission; and a build that had no record yet counted as
infinite, so one that waited for another group blocked all others.

**Fix.** A reducer gets a second partition only if the run's size needs it. A round visits one partition of each reducer at a time,
and the root merges as it goes, for which the merge of slice sums became associative. An eviction drops the snapshot and spills the
index. A build asks for admission by its measured growth, and waits for it without a lock.

**Result.** The first case takes 95 to 147 MiB. The second seals in 44 s within 223 to 350 MiB; 0.3.0 took 45 s and 1,290 to
1,611 MiB. These are single trials on a busy machine.

**Rejected.** Honouring 64 partitions with spills: 64 metrics take hundreds of rounds, and each would load 21 partitions a node.
Omitting empty segments helps only records of few tests.

**Cost.** A run above the budget needs disk space for its indexes. Without it, each round builds them again. An independent
tester (a model) measured both on a busy machine:

| Case | 0.3.0 | Now |
|---|---|---|
| A comparison of 40,000 workers at 0.5 GiB | 11 s | 29 s; 81 to 107 s with three times the disk's reserve free |
| Four concurrent results of 5 million IDs at 0.25 GiB | 3 to 5 s | 23 to 33 s |

At 0.125 GiB, after reducer faults, such reads [missed their deadline](concurrent-reduces-evicted-each-other.md).

**Limit.** An index that exceeds the budget in 64 partitions [is still refused](quota-does-not-bound-the-index.md).

**Tests.** `tests/reduce/memory/test_reducer_budgets.py`, `test_memory_admission.py` and `test_tree_rounds.py`.
