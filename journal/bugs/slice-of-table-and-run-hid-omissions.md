# A slice of a table and a run had no omitted attempts

**Found by** an independent tester (a model).

**Symptom.** Eight workers with a true score of 0.58 omitted their crashed attempts. `compare TABLE RUN --where lang=go` passed them against a baseline of 0.64, by 0.068 to 0.238,
and so did a run against a table. Two tables, or two runs, were inconclusive.

**Cause.** The import drops a table's other rows, and a run keeps whole records. So the sides had suites of 200 and 400 tests.

**Fix.** If only one side is a table, the omissions are those of the selected tests of both sides.

**A regression of the first fix.** It took a table export for sliced too, which keeps its other rows. Another independent tester (a model) passed 0.3 over 0.5 with an export against a run.
Exports now count as runs (`test_table_export_keeps_the_tests_outside_a_slice`).

**Open.** `--expected-worker-tests` counts the selected tests of a table, and all tests of a run. With the run's number, a complete table lacks attempts; with the table's, the run's omissions go
uncounted. The manual now says which to pass. Counting a table's other rows would change the meaning of the table's number from exact to too small, which passes worse models. That was not built.

Workers that omit over half of a table's slice count as its shards, so 0.3 passes over 0.5, where two runs are inconclusive. The table's other rows show that they are replicates.
Keeping those rows, as for an export, would refuse tables whose other rows are invalid or number their tests alike. That was not tried.

**Test.** `test_slice_of_a_table_and_a_run_omits_as_much_as_that_of_two_tables` in `tests/cli/commands/test_gate_missing_records.py`. `test_false_gaps.py` and `test_table_slices.py` in `tests/known_issues` show the open parts.
