# A live eval set that `inspect eval-retry` completed passed without its other tasks

**Found by** an independent tester (a model).

**How it showed.** A set with the mean 0.6 was killed in its first task. The retry wrote to `./logs`, and the run sealed to 1.0 and passed `--at-least 0.8`.

**Cause.** The reporter read `eval-set.json` only beside a finished log.

**Fix.** It also marks the set's other tasks when the first task starts. Only then is that task's ID stable, which the keys of the marks need if the set resumes.

**Still open.** `inspect eval easy hard` has no manifest. Inspect AI's `RunStart` has only the tasks' names, and no log has a key for its name alone, so a later log could not meet such a mark.
The test is `test_evaluation_that_ends_before_a_task_starts_is_refused`.

A further tester found two more cases, which are in `tests/known_issues/test_live_marks_and_aliases.py`. A second model gets no marks: its task can start before the first model's,
whose ID is then not stable. And the marks' keys have the task's index, so a set that resumes with an inserted task is now refused. We keep the fix, because the old bug was a wrong pass.

**Cost.** One read of the manifest, and further marks, for each start of a set's first task.

**Test.** `test_log_outside_its_eval_set_needs_the_other_tasks`.
