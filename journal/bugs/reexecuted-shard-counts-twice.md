# A shard that ran again under another worker ID counted twice

**Found by** an independent tester (a model). The cases of flat lists and of scores turned up during the fix.

**Symptom.** Beside 180 shared tests, the slowest quarter of 200 shards scored higher and ran again. As means, a true score of 0 passed in 23 of 60 runs, against 2
under the same worker IDs. With flat lists that also had observations, the re-executed shards got all the weight, and every run missed. With per-test scores and
no forks, two executions of each shard counted as independent workers, and each bound missed in 7% of runs.

**Cause.** The discounts started from the mean holder count, which the shared tests dominate, and two line searches did not undo that.

**Fix.** The units of a shard start with one discount between them. A shard must have a test of its own, and must not be the only such set: otherwise 37 workers
on a whole suite would weigh as much as one that timed out. Interrupted executions have unequal sets, so the interval also covers a mean in which
each rarely held test has one weight. For scores, siblings with the same tests are one worker for equal weights, and 20 or more such shards add a term.
That was not enough: a random design with interrupted executions and more private tests for better workers still missed in 15.5% of runs. Siblings whose rarely shared
tests have the same holders are now one worker too, and it misses in 2.0%. Three or more executions of unequal lengths are not linked: a tester measured misses in 45% of runs
with two further interrupted executions (46% in 0.5.0). [Linking equal rare tests](test-names-changed-the-interval.md) leaves 31%. They cannot be told from the workers of a fork that finish different parts of its suite.

**Cost.** Runs in which units repeat a test set take two more rounds, and runs with shared tests two for the rare ones. The estimate still gives an
interrupted execution nearly a whole weight; only the interval allows for it. [Workers that share most tests](../shared-tests.md) has the figures.

**Tests.** `tests/pooling/means/test_worker_weights.py`, `tests/pooling/design/test_worker_shares.py`.
