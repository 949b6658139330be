# A table's retries without a first execution passed a gate

**Found by** an independent tester (a model), with the command line.

**How it showed.** Half of the tests had only rows with `retry=1`. With equal trial numbers the gate was inconclusive. With random seeds, or without one row, it passed.

**Cause.** If the tests have different repeats, their attempts become lists. The importer kept each attempt's lowest retry, and dropped its number.

**Fix.** In a list, an attempt whose lowest retry exceeds the table's lowest is a `null`, with a notice. The record has the table's lowest retry, so a run also recognizes a file that holds only retries.

A second record with the higher retry would have kept the score in the estimate. But a list cannot skip a slot, and moving the retry to its end would change which repeats count first.

**Cost.** The estimate omits these retries, although it counts them as declared trials. Lists from tables that count retries from 1 have other record IDs.

**Tests.** `test_retry_without_its_first_execution_is_missing_for_a_gate` and the next test in `tests/importers/tables/test_row_attempts.py`.
