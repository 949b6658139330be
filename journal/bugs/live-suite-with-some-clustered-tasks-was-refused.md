# A live run refused the tasks that lacked another task's cluster field

**Found by** a developer (a model).

**How it showed.** The first task declared clusters by `passage`, so the run was created with that option. The log of the next task had no such field and was refused, and so were the run's gates. The directory of both logs passed.

**Cause.** The reporter passed the run's option as if the caller had chosen it, which requires the field in every log.

**Fix.** The field is optional if a task of this process, or one of the run's first 1,000 records, declares it. An option that only the run has still requires it.

**Cost.** One export of those records for a task that does not declare the run's clusters. A submit token knows only the tasks of its own process.

**Test.** `test_task_needs_no_field_by_which_another_declares_clusters`.
