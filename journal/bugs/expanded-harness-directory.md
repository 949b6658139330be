# `check DIRECTORY/*` passed a harness run that lacked a task

Found by an independent tester (a model).

**Symptom.** With one of two ungrouped tasks missing, `check DIRECTORY` was refused and `check DIRECTORY/*` passed.

**Cause.** A single samples file was taken for a deliberate selection.

**Fix.** A run is also read as a whole if its results file is an argument. To gate the one task, pass only its file.

**Test.** `tests/cli/commands/test_submit_command.py`.
