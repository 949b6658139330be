# A table's retries without a first execution passed a gate

**Found by** an independent tester (a model), with the command line.

**How it showed.** Half of the tests had only rows with `retry=1`. With equal trial numbers the gate was inconclusive. With random seeds, or without one row, it passed.

**Cause.** If the tests have different repeats, their attempts become lists. The importer kept each attempt's lowest retry, and dropped its number.

**Fix.** In a list, an attempt whose lowest retry exceeds the table's lowest goes into a record with that retry, and gets a notice. The other records have the table's lowest retry, so a run also recognizes a file that
holds only retries. The first version stored a `null`, which [dropped failures from the estimate](table-of-final-executions-drops-failures.md).

**Cost.** Lists from tables that count retries from 1 have other record IDs.

**Tests.** `test_retry_without_its_first_execution_is_missing_for_a_gate` and the next test in `tests/importers/tables/test_row_attempts.py`.
