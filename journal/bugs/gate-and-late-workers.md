# A gate passed although late records showed missing workers

**Found by** an independent tester (a model).

**How it showed.** 20 fast workers passed 0.8 with 0.90. With the 20 late ones, the rate was 0.60.

**Cause.** Late records were only a note.

**Fix.** In a run without expected workers they are a gap of unknown size, for gates, verdicts, exports and amended copies.

**Cost.** A late re-execution blocks such a gate too, until `runs amend --add-late`. Telling it from a new worker would take a read of both streams.

**Test.** `test_late_records_show_that_a_run_lacks_workers` in `tests/cli/commands/test_gate_bounds.py`.
