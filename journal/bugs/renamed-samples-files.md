# The quick start's gates were refused

Found by an independent tester (a model).

**Symptom.** `check samples_new.jsonl` exited with 4, and asked for a results file that was beside it.

**Cause.** Gates had begun to require the results file, which is matched by the task and date in the samples file's name.
The README and the quick start used renamed files.

**Fix.** Both pass the harness's output directories, and the error gives the naming rule.

**Cost.** A renamed file still needs `--ignore-reported-score`.

**Test.** `tests/cli/commands/test_submit_command.py`.
