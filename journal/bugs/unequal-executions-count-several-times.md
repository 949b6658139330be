# Scores: unequal executions of a shard counted several times

**Found by** an independent tester (a model). 0.5.0 has the bug too.

**Symptom.** Better workers finished more private tests, and the best quarter ran again under new worker IDs. With two further, interrupted executions, the lower bound missed in 32% of 100 runs.
If each further execution had two tests of its own, it missed in 55%.

**Cause.** Two records were executions of one shard only if their rarely shared tests had exactly the same holders. That holds for two executions, and not for three of unequal lengths.

**Fix.** The method reads the holders of the rare tests, and counts the overlap of each pair of records. Records are one shard if the largest has all tests of the others, apart from those that most workers hold.
Shards that share four or more rare tests, and have further ones, are one shard under a second hypothesis. The two designs miss in 1.8% and 3.2% of 400 runs.

**What failed.**

| Attempt | Result |
|---|---|
| Each record's mean share of its rare tests, as for means (rejected on paper) | Executions with 20, 16 and 12 tests add up to 1.21 workers. That bias does not shrink with the run's size |
| Linking shards with further tests in the only hypothesis | The workers that reach the last tests of a suite look like one shard. An existing test's lower margin fell from over 0.09 to 0.084, for Student's 0.098 |
| No link for an execution with fewer than four of the shard's tests, beside further ones | A random design missed in 4.5% of 1,000 runs. With that link, it misses in 3.0% of 2,000 |

**Cost.** The median widths of the two designs go from 0.27 to 0.33, and from 0.29 to 0.35. A run whose test sets have uneven weights takes one more round. It takes a second fit if
several shards share rare tests, and a comparison of two such runs takes four fits. The search reads at most 2²² pairs of holders, and omits the tests with the most holders first.

**Tests.** `test_unequal_executions_are_one_worker` in `tests/pooling/design/test_worker_shares.py`, and `tests/pooling/structure/test_linked_executions.py`.
