# `forkline-submit` refused the export of a complete run

**Found by** an independent tester (a model).

**Cause.** A run that is filled with an export and its late records keeps the mark that names those. The command refused every mark.

**Fix.** It accepts that mark, as `runs submit` does. A gate still refuses the run until it has the late records.

**Open.** A table export beside its `--late` table is refused. A table has no column for the mark of late records, and has no row
for a late record without scores.

**Test.** `test_sandbox_command_copies_a_run_and_its_late_records`; `tests/known_issues/test_false_gaps.py`.
