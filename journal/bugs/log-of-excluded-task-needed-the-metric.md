# A gate on one task was refused because another task's log lacked its metric

**Found by** a review of the journal by an independent tester (a model).

**Symptom.** `--where task=quiz --metric acc` exited with 2 on a directory that also had a task scored by `exact_match`.

**Cause.** Every log is converted before the method takes the slice.

**Fix.** A log of another task that cannot be converted is left out, with a notice. Logs that can be converted stay, so no result changes.

**Cost.** None.

**Test.** `test_log_of_an_excluded_task_need_not_have_the_metric` in `tests/importers/test_lm_eval.py`.
