# Concurrent reduces evicted each other's indexes in every round

**Found by** an independent tester (a model). No release had it: it came with [the bound on partitions](partitions-exceeded-memory-budget.md).

**Symptom.** At 0.125 GiB and without disk space for spills, a read of 8,000 scored workers took 2 s. Four at once took 41 to 52 s, and after
the death of a reducer one got 503 at its deadline of 120 s.

**Causes.**

- A reducer admitted each round separately, so reduces that did not fit together loaded or built their indexes in each of 30 rounds.
- A build that waited for admission still counted, and held, its partial index after that was evicted. The sum passed for an overflow, and a
  run that fits 3 partitions was reduced in 12 or 15.
- Every round began with the pass whose indexes the previous round had just evicted.

**Fix.** The root gives a reduce a priority: its start time, later for a large run and earlier for a seal. Before a reducer loads an evicted
index, it waits for the earlier reduces with which that does not fit. No lock is held, and a reduce without progress for 3 to 30 s blocks no other, so a dead root
or a disagreement on the order causes no deadlock. A repeated build counts only its own indexes, and odd rounds take their passes in reverse.

**Result.** The slowest of four concurrent reads of runs with 200 mostly private tests a worker and 2% of nulls, at 0.125 GiB. Every result had the same
bytes as before. These are single trials at a load average of 45 to 90 on 32 cores.

| Workers | Before | Now | With a reducer killed: before | Now |
|---|--:|--:|--:|--:|
| 8,000 | 13 s | 7 s | 21 s | 22 s |
| 8,000, without spills | 52 s | 15 s | 503 | 36 s |
| 16,000, in several passes | 117 s | 79 s | 111 s | 85 s |

With a paused reducer the first row took 26 s before, and 18 and 41 s in two trials with priorities: one reducer then has two partitions of each run.

**Rejected.**

- The order of arrival alone: a run of 5,500 workers then waited 24 to 41 s for four of 25,000, against 4 to 12 s before.
- Ordering the reduces of several passes too. They load their indexes in every round even alone. In turn, four of them took 77 s instead of 52 s,
  and the smaller run waited up to 118 s for them.

**Cost.** A run that exceeds the memory of all its reducers still loads indexes in every round. Enough concurrent reads of such runs saturate
the reducers, and get 503 at their deadline.

**Tests.** `tests/reduce/memory/test_memory_admission.py` and `test_tree_rounds.py`. The expected failure awaited the alternating rounds in one task, which
no order of admission can satisfy. Its successor alternates them too, skips a reduce whose round is waiting, and has the same bound.
