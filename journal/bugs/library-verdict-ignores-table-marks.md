# The library's verdict ignored the marks of tables and logs

**Found by** an independent tester (a model).

**How it showed.** `forkline.compare(read_records("export.csv"), ...)` named a winner for a run with 10 of 20 workers, and without the run's
`cluster_by`. The command refused both.

**Cause.** The gaps and options of a table or log stayed in the `FileSet`, which only the commands consult. `runs submit` copied the gap
itself.

**Fix.** Every imported record carries both marks, as those of a JSON Lines export do. A log's own clusters count as an option.

**Cost.** None.

**Test.** `test_library_verdict_reads_the_marks_of_every_format` in `tests/cli/commands/test_gate_exports.py`.
