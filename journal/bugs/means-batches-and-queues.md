# Means: batches, work queues and chains of workers undercovered

**Found by** an independent tester (a model).

**Cause.** All records of a worker were re-executions, so its batches had the weight and the prompt of one. Sizes were compared
with scores for forks, but not for workers. Each worker on the trunk was an independent branch.

**Fix.** One reading has a unit for each batch, and one has two branches for a chain. The interval also covers equal weights for
workers if they move the mean significantly.

| Design, 300 trials | Coverage before | After |
|---|--:|--:|
| 12 workers send a record for each of 4 prompts | 58.0% | 95.7% |
| The same with 2 and 8 prompts | 43.0%, 74.3% | 96.3%, 98.3% |
| 40 workers on a queue, with failures 10 times as slow | 50.3% | 97.7% |
| 200 workers, twice as slow | 62.7% | 96.0% |
| Chains of 48 and 12 workers | 19.7%, 58.0% | 100% |

**Cost.** Batches take a second fit. A run of over 2,000 records omits it if at most 6% are further batches with other private
IDs only, and then pays two queries and no round. The estimate still gives a worker one record's weight. Three width bounds were raised, that of
`costs_by_repository` by a tenth. Widths over
the oracle's, in 200 trials, and in 60 with the option:

| Scenario | Before | After | With the remedy |
|---|--:|--:|--:|
| `shards_by_repository` | 3.44 | 4.95 | 1.02, `branch_depth=0` |
| `shards_by_length` | 2.53 | 5.25 | 1.04, `branch_depth=0` |

**Test.** `tests/pooling/means/test_coverage.py`.
