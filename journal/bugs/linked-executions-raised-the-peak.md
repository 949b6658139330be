# The search for linked executions raised the memory of every reduce

**Found by** the benchmark of the main job: a node's peak had grown from 5.5 GiB in 0.5.0 to 7 GiB.

**Cause.** The search for workers that ran one shard listed up to 4 million pairs that share a rare test, and only then kept the few that share four. Each concurrent reduce had its own list.

**Fix.** It lists the pairs of 2,048 records at a time. The links are the same.

| One offline reduce of 40,000 `realistic` records, by `tracemalloc`, MiB | 0.5.0 | Before | After |
|---|--:|--:|--:|
| Peak, with a suite of 20,000 tests | 93 | 253 | 142 |
| Peak, with a suite of 5,000 tests | 35 | 206 | 103 |

The indexes and their kept sums have the same sizes in all three. A node's peak was not measured again.

**Test.** `test_pairs_that_share_few_tests_are_not_all_in_memory_at_once` in `tests/pooling/structure/test_linked_executions.py`.
