# The run quota does not bound a run's index

**Found by** an independent tester (a model).

**Symptom.** All records are acknowledged, and results and the seal get 413 until the nodes have a larger budget. The export has every
record, and other runs are served.

**Cause.** The root's partition has a row for every record and metric, whatever the partition count. The quota counts stored bytes.

**The defaults reach it.** A reducer's share is 4 GiB on a node of under 16 cores, and 1 GiB on one of 32. These sizes are of partition 0 of 64, for 20,000 records:

| A record has | Stored bytes | Index bytes | Records in 4 GiB | In the quota |
|---|--:|--:|--:|--:|
| A mean and 200 distinct IDs | 2,485 | 690 | 6.2 million | 14 million |
| 200 scores, a prompt, a model and an observation | 505 | 1,573 | 2.7 million | 68 million |
| One test with 8 metrics | 220 | 2,425 | 1.8 million | 156 million |
| One test with 64 metrics | 948 | 13,495 | 318,000 | 36 million |

With the default budget and four reducers a node, 40,000 records of 64 metrics sealed in 11 s, and 90,000 got 413.

**Attempt: a limit at submission.** The ingress estimated each batch's bytes in that partition. A replica added them up, and reported the stream as full
at 75% of the share, as it does for the quota. Three nodes had 0.125 GiB each:

| Records | Without the limit | With it |
|---|---|---|
| 40,000 of 8 metrics | The seal gets 413 | 23,500 acknowledged and sealed |
| 36,000, in six concurrent requests | The seal gets 413 | 30,000 acknowledged and sealed |
| 28,000 | All sealed | 4,500 refused |
| 15,000, each sent twice | All sealed | 2,500 refused |
| 6,000 of 64 metrics, in one request | The seal gets 413 | The same |

It was not kept. It refuses runs that seal today, and a sandbox's refused record is gone, whereas a restart with a larger budget seals
the whole run. It also leaves the bug open. The headroom cannot go, because each ingress learns of the excess only from its next append, and a replica cannot tell a
retry from a new record. A restore, a lowered budget and a run on several groups would bypass the limit.

**Fix.** Such an index [moves to mapped files](../runs-above-the-budget.md), which needs no limit.

**Tests.** `tests/reduce/memory/test_runs_over_budget.py` and `tests/cluster/test_memory_budget.py`.
