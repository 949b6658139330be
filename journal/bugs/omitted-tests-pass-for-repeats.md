# Means: omitted tests in flat lists were taken for repeats

**Found by** an independent tester (a model). The [fix for repeats](repeats-within-a-mean-add-precision.md) caused it.

**Symptom.** 16 workers each omitted 10% of 100 tests, and listed 40 observations. The width was 0.47, and 0.19 by kind or in 0.5.0.

**Cause.** The 18 IDs that all workers held were taken for the only tests, with five repeats each. So were the few IDs that two samples from a large pool share by chance.

**Fix.** The common IDs are no separate suite if three quarters of the workers hold many more, and the shared IDs explain the samples. Shared IDs of which most have two holders imply no repeats, because the workers' spread then shows any.

| Sound flat lists with observations | 0.5.0 | Before | After |
|---|--:|--:|--:|
| The symptom's | 0.19 | 0.475 | 0.200 |
| 3 workers sample 30 of 200 tests | 0.432 | 0.644 | 0.432 |
| 8 workers sample 100 of 5,000 | 0.161 | 0.228 | 0.161 |

With six true repeats of sampled tests and 3 to 48 workers, or four repeats of a suite with omissions and 3 to 16 workers, no bound misses in over 2% of 150 runs. With 48 such workers it is 4.0%, before and after.

**What failed.** Adding Chao's estimate of the tests with one holder changed no width, and was removed.

**Cost.** Two more queries in an existing round.

**Test.** `tests/pooling/means/test_repeated_tests.py`.
