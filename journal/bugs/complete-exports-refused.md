# `forkline-submit` refused the export of a complete run

**Found by** an independent tester (a model).

**Cause.** A run that is filled with an export and its late records keeps the mark that names those. The command refused every mark.

**Fix.** It accepts that mark, as `runs submit` does. A gate still refuses the run until it has the late records.

A table export beside its `--late` table was [refused too](table-export-beside-late-table.md).

**Test.** `test_sandbox_command_copies_a_run_and_its_late_records`.
