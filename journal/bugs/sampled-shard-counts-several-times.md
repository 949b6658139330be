# A re-executed shard of sampled tests counted several times

**Found by** an independent tester (a model), before the release. The [fix for private tests](private-tests-decide-the-weights.md) had introduced it.

**Symptom.** Workers sampled their tests from a pool and reported means, and the best ones ran again under other worker IDs. The lower bound missed in 13% and 29%
of the runs of two designs, against 3% in 0.5.0.

**Cause.** A shard needed a test that no other set has, and a sampled set has none. The line search of 0.5.0 had removed the weight of the further executions, but its
result is now discarded where it gains little.

**Fix.** A set that at most √units have is also a shard if it is not nested with the others: on average, it and another set each have at least two shared tests that the
other lacks. Counting every rare set would give one weight to all workers that time out at the same test. A unit without rare tests also keeps the share
of its shard in the second even discount. The two designs miss in 2.0% and 0.7% of 300 runs.

**Cost.** One more round if a rare set without a test of its own is repeated. The design in which a quarter of the shards run four times has the median width 0.47, against 0.33 in 0.5.0
and under the same worker IDs. That with 5% of re-executions keeps 0.11.

**Tests.** `test_shard_of_sampled_tests_has_one_weight` and `test_workers_that_time_out_at_one_test_are_no_reexecutions` in `tests/pooling/means/test_worker_weights.py`.
