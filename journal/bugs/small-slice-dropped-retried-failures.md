# A small slice dropped its retried failures

**Found by** an independent tester (a model). It was not in 0.5.0.

**Symptom.** A table has the final execution of ten seeds for each test, and failures were retried. A slice of 19 tests at 0.6 passed 0.75 with `--allow-incomplete`.

**Cause.** The importer puts first executions and retries into separate records, which continue one list. Only a test's first k repeats count unless the
slots are equal, and k was the shortest list of any record: the passes.

**Fix.** k is at least the run's longest list, less all the slots that the test lacks. So a list that another execution continues counts whole.

**What is left.** If the tests of such a table have different numbers of rows, the first k are first executions before retries. A gate takes those retries for missing.

**Test.** `test_small_slice_counts_the_repeats_with_which_a_retry_continues_a_list`.
