# Means: observations diluted the shared tests of flat lists

**Found by** an independent tester (a model).

**Symptom.** 128 workers shared 45 of 50 tests, and listed them with their prompts and 1,030 observations. A true score of 0 passed in 18 of 64 runs, against 2 by kind.
Observations that siblings share, and repeats with an observation each, did the same.

**Cause.** The undiluted view existed only up to two shared IDs for each sample, removed only private IDs, and took every sample for a test of its own.

**Fix.** The variance is at least that of each hypothesis "the tests are the IDs that at least h workers hold". A new query sums over the IDs in a range of holder counts. The
bound replaces only the variance of the evidence, so the effects keep the view with all IDs. Records without test cases get the same limit for their prompts.

**Rejected.** Excluding a hypothesis by the workers' spread. Shared tests lower the spread and worker effects raise it, so some effect always hides them.

**Cost.** Width, because the lists of 200 tests, half of them shared, are also those of 100 shared tests with two repeats. Such flat lists with observations are 1.4 times as wide as by
kind, and `width_advice` says so. One test required the narrow width of such lists; it now requires it by kind. [Workers that share most tests](../shared-tests.md) has the figures.

**Tests.** `tests/pooling/means/test_flat_variance.py`.
