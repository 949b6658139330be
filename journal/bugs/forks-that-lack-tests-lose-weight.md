# Means: forks that lacked some tests lost their weight

**Found by** an independent tester (a model). 0.5.0 missed too, for another reason.

**Symptom.** 32 forks of 16 workers ran one suite of 400 tests, and each fork of the worst quarter lacked 20 of them. The bias was 0.14, and the lower bound missed in 26 of 60 runs.

**Cause.** Each such fork looked like one sampled shard that ran 16 times, and had the weight of one worker. The forks with the whole suite kept that of 16.

**Fix.** A subset of a suite that four or more workers ran is no shard, if it has over four workers, or all workers of their forks. Five designs with 2 to 8 workers in a fork, and 4 to 120 omitted
tests, miss in at most 1.3% of 300 runs each.

**Cost.** One more round in runs with such sets. The interval is 1.4 to 1.8 times as wide as the estimate's spread needs, and more if many tests or most forks are affected, because a part of a suite may also be a partial copy.

**What remains.** If workers omit fewer than two tests on average, equal sets arise by chance. The records of a re-execution under another ID are then those of a further worker.

**Test.** `test_forks_that_lack_tests_keep_their_weight` in `tests/pooling/means/test_partial_suites.py`.
