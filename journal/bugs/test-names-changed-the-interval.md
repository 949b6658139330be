# Renaming the tests changed the interval

**Found by** an independent tester (a model), before the release. The [rule for interrupted executions](reexecuted-shard-counts-twice.md) had introduced it.

**Symptom.** Five namings of one scored run gave lower bounds from -0.91 to -1.26.

**Cause.** Executions were linked if the sum of their rare tests' holder hashes was divisible by the number of those tests, which was to show that all have the same
holders. It is also divisible by chance, and the hashes follow the record IDs.

**Fix.** Executions are linked if their sums are equal, which means that they have the same rare tests, whoever else holds some of them.

**Cost.** None measured. A few more interrupted executions are linked.

**Test.** `test_names_do_not_decide_which_executions_are_linked` in `tests/pooling/design/test_worker_shares.py`.
