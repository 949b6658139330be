# The caches of a reduce ignored the memory budget

**Found by** a benchmark: a reducer took 2,433 MiB under a budget of 128 MiB, for 40,000 records of 64 metrics with a roster.

**Cause.** The journal blamed the design of each metric. `tracemalloc` in the reducer showed 624 MiB of live arrays, and none of the 16 largest sources was a design.
They were the caches of the snapshot and the kept sums. Their limits added up to eight times the size of the scores in the index, also when the index itself had moved to files. Together with the heap that they fragmented, the process had 1,571 MiB.

**Fix.** A reducer passes the limit of its index to each snapshot, whose caches and kept sums share that much. Offline pooling has no such limit.

| `benchmarks.scenarios.runs_over_budget --roster`, two alternating trials on a busy machine | Before | After |
|---|--:|--:|
| The largest reducer, idle, MiB | 220 | 221 |
| Peak of the read, MiB | 1,299, 1,291 | 448, 451 |
| Peak of the seal, MiB | 1,555, 1,953 | 465, 505 |
| Read, s | 9.7, 10.0 | 11.6, 14.1 |
| Seal, s | 5.5, 6.0 | 5.6, 7.0 |

**Cost.** That time, and only for a run whose scores take over an eighth of its index's limit. With the default budget, that is 512 MiB.

**Open.** The process still exceeds so small a budget: the hash tables and the method's arrays by record cannot be evicted, and the heap keeps 192 MiB of free pages.
An I/O error on a page of a mapped index still ends the reducer with `SIGBUS`, because Python cannot unwind a kernel from a signal handler. The files have no names, so its successor starts without them, and the next replica answers meanwhile.

**Test.** `test_caches_of_a_reduce_stay_within_the_limit_of_its_index` in `tests/reduce/memory/test_runs_over_budget.py`.
