# A table of final executions lost its retried failures

**Found by** an independent tester (a model), with the command line. No release had it.

**How it showed.** A table had random seeds and each attempt's final execution, and 9% of the tests had failed twice. The estimate was 1.0 for 0.91, and passed 0.95 with `--missing-score random` or `--allow-incomplete`.

**Cause.** An [earlier fix](table-retry-without-first-execution-passes.md) replaced a retry without its first execution by a `null`. Retried attempts are mostly failures.

**Fix.** The score stays, in a record with its `retry`. If all repeats count, that record continues the list of the first executions, so a gate lacks exactly the lost ones.

Splitting unequal lists in that way changed the estimate, because the shortest list of any record decides how many repeats count. Such a list stays whole, and takes its highest retry.

**Cost.** With unequal lists, a gate takes all attempts of such a test and worker for missing. If that leaves no first execution, the table is partial. Split lists are unequal in a slice of fewer than 20 tests, or beside
a submission with other numbers of attempts. Only their first repeats then count, with the warning `unequal_repeats`, and those are first executions where a test has any.

**Tests.** `test_final_executions_pool_alike_under_equal_and_random_seeds` and the next two tests in `tests/importers/tables/test_row_attempts.py`.
