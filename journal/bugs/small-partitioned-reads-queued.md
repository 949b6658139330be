# Small reads with a `partition_count` took seconds

**Found by** an independent tester (a model): medians of 0.7 to 7.6 s and some timeouts, with no fault.

**Cause.** Every partitioned read was in the cost class of the largest runs, which admits one at a time.

**Fix.** The record count decides the class, unless a reducer has several partitions. With eight small runs read at once, the median is
0.06 to 0.09 s for 2 to 64 partitions. In that trial 0.3.0 was slow only with 64, at 0.59 s; the test forces the wait behind another run.

**Test.** `test_small_partitioned_read_does_not_wait_for_that_of_another_run` in `tests/reduce/memory/test_reducer_budgets.py`.
