# Copies lost the mark of incomplete records

**Found by** an independent tester (a model).

**How it showed.** A partial log that arrived after the seal passed after `runs amend --add-late`. So did a run that `forkline-submit` filled from an export of 20 of 100 workers.

**Cause.** Only `runs submit` to an open run turned a gap into a label.

**Fix.** A partial log's records have the mark, and `amend` makes it a label. `forkline-submit` refuses a marked file.

**Cost.** None.

**Open.** A node does not label a run for marked records that come by HTTP or the Python client. That needs a metadata commit in the submission path, and was not tried.

**Test.** `test_partial_table_that_arrives_late_marks_the_amended_run` and `test_library_and_sandbox_command_see_the_mark` in `tests/cli/commands/test_gate_exports.py`.
