# A few private failures beside replicated shards gave an interval of 0.07 to 1

**Found by** a developer (a model), in the [fills of a gate](declared-attempts-had-no-weight.md). Release 0.3.0 does not have the bug.

**Symptom.** Five workers on each of four shards of 60 tests had a width of 0.07. Two more tests that failed their only attempt made it 0.93.

**Cause.** Their number of attempts seemed to predict their score, because the test for that gave one attempt the variance of a mean of five. The interval then
covered each test's lowest and highest score, although 99% of the tests had all attempts.

**Fix.** From 50 tests on, the test allows for the variance between attempts. And if at most a tenth of the tests have half of the most attempts or fewer, two more readings put
every absent attempt at the lowest and the highest score of the run. Between them lies the mean with all attempts at every test, which no stopping rule can bias. Each slice uses the closer
pair of readings. They need a record with both a private and a repeated test, by which the earlier test for first records can show that retries score differently.

Mean widths of 100 trials:

| Private tests | 0.3.0 | Before | Now |
|---|--:|--:|--:|
| 2 of the same difficulty | 0.060 | 0.150 | 0.067 |
| 10 of the same difficulty | 0.061 | 0.115 | 0.067 |
| 4 failures | 0.062 | 0.883 | 0.068 |
| 10 failures | 0.066 | 0.873 | 0.101 |
| 20 failures | 0.070 | 0.847 | 0.131 |
| 40 failures | 0.076 | 0.791 | 0.791 |

From 10 failures on, the number of attempts does predict the score, and the result names lists of repeats. With 60 private tests of the same difficulty, false alarms fell
from 29 of 1,000 runs to 5.

A gate's bound for about 4 omitted attempts of 1,200 fell by a median of 0.55, and now falls by 0.009. For about 14 it falls by 0.05.

**Failed attempts.** Counting every test that lacks any attempt toward the tenth left that last figure at 0.52.
An allowance for the skewness of a few scores (Bernstein's bound) hid rare graded retries: coverage fell from 98% to 77% for 200 tests that pass 95%,
with `branch_depth=0`. The allowance for variance at every size lowered it from 99.7% to 92.7% for 12 tests that pass 20%. As built, none of 23 such designs, of 300 trials each, loses coverage.

**Test.** `tests/pooling/scores/test_private_failures_beside_replicas.py`.
