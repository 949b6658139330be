# Means: retries after a low score biased the estimate

**Found by** an independent tester (a model).

**Cause.** A worker's attempts were averaged, although their number depended on their scores.

**Fix.** `retries.py` compares the estimate with the mean that weights each group by its attempts. A small shift is covered as it
is, so that no significance level leaves a gap. After a clear one, the interval covers every order of the attempts.

| Design, 300 trials | Coverage before | After | Width before | After |
|---|--:|--:|--:|--:|
| 200 one-test workers, until a pass, up to 3 attempts | 10.3% | 98.7% | 0.143 | 0.417 |
| The same with 30 workers | 85.7% | 99.0% | 0.375 | 0.671 |
| Up to 10 attempts | 0.7% | 99.0% | 0.142 | 0.620 |
| 100 shards of 10 tests | 32.7% | 99.7% | 0.130 | 0.376 |
| The same on fresh tests | 32.7% | 100% | 0.130 | 0.319 |
| The same with new worker IDs and flat lists | 38.7% | 100% | 0.129 | 0.382 |
| The lowest 5% of 400 shards run twice | 89.0% | 97.3% | 0.067 | 0.101 |
| A random 5% run twice | 95.3% | 96.0% | 0.072 | 0.073 |

**Cost.** The estimate stays biased, because the records have no order.

**Wrong guesses.** The pooled variance of the shift alone doubled the width of `few_tests_missing`, where one group has nearly all
weight. The extremes of all of a worker's records would span the range for a worker that sends a record for each test.

**Test.** `tests/pooling/means/test_retries.py`.
