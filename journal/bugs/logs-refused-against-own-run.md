# Tasks with different metric names were refused against their own run

**Found by** an independent tester (a model). No release had it.

**Symptom.** A directory had tasks with `acc` and with `exact_match`. After `runs create` and `runs submit`, `compare` of the directory and that run exited with 2.

**Cause.** The run declares no metric, and holds both names beside `score`. The command took the first name in the files that the run held, although it stands for only some tasks.

**Fix.** A name in the files is a candidate only if all logs have it.

**Test.** `test_tasks_with_different_metric_names_are_compared_with_their_run` in `tests/cli/commands/test_submit_command.py`.
