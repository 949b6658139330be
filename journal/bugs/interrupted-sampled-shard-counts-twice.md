# An interrupted re-execution of sampled tests counted twice

**Found by** an independent tester (a model), in a change that no release had.

**Symptom.** 1,024 workers reported means of 200 of 2,000 tests. The best 5% ran again under other IDs, and lost their last few tests. At the bound, 33 of 200 runs passed, against 4 with 0.5.0.

**Cause.** Executions were linked by equal sets or by rare tests, and a pool has neither. In 0.5.0, the line search removed most of their weight, and that search is now discarded if it gains little.

**Fix.** A record whose shared tests all belong to another one is linked to it, if the odds against that by chance exceed 100 to 1. Its supersets are among the holders of its rarest test, so the
search needs no table of all pairs. The interval of either method covers the estimate in which linked records share one weight. The design passes in 2 of 200 runs.

**What failed.** Covering the discarded search gave 4 of 200, but 0.5.0 with that search missed in 10% if a quarter ran four times. It also cannot separate copies once the workers outnumber the tests.
Linking by rare tests alone joined ten workers of a dense pool that had one such test each.

**Cost.** Two more rounds for means that share tests and differ in their numbers of tests. The estimate keeps its bias, so the interval is wide on that side.

**Tests.** `tests/pooling/means/test_partial_suites.py`, `tests/pooling/structure/test_linked_executions.py`, and `python -m calibration.shared_tests of_sample`.
