# One speculative row made all retries of a table count

**Found by** an independent tester (a model), with the command line.

**How it showed.** A second row with `retry=0` for one of 400 tests moved the estimate from 0.50 to 0.75.

**Cause.** One test, repeat and retry on two workers gave every worker its own trials. A retry on another worker was then a new trial. Tables whose workers each run all tests had the same bias without any copy.

**Fix.** Workers have their own trials only if over a quarter of the tests have such a tie. Even then, a retry on a worker without an earlier row joins another worker's trial. It stays its own only if most tests have
more first executions than its test, so that one is lost. Between a quarter and a half, the table is refused. The shares depend on IDs and retries, never on scores.

The first attempt only reassigned the retries. A comparison with 0.5.0 on 500 random tables showed that one copy still turned declared trials into lists, which changed the weights of all tests.

**Cost.** A refusal of those ambiguous tables. With times in the retry column, a worker that started later counts as a retry even if two others tie; it already did without a tie.

**Tests.** `test_retries_on_other_workers_never_count_beside_copies_or_replicates` and the other tests of copies and replicates in `tests/importers/tables/test_row_attempts.py`.
