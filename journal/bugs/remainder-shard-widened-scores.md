# One small shard widened independent scores

**Found by** an independent tester (a model).

**Symptom.** Five shards of 100 tests had the median width 0.107, and 0.280 with a sixth of one test. No release had this.

**Cause.** The unweighted test of sizes against means assumes equal variances, so one small, noisy worker passed it.

**Fix.** The test weights workers by their size, and the width is 0.121. For means, a dominant worker had almost no residual, so the test understated
its variance. Residuals are now from the mean of the other workers, and `one_large_worker_noisy` has its width bound of 0.3.0 again.

**Test.** `tests/pooling/test_ambiguous_designs.py`.
