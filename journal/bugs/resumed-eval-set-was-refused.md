# The run of a resumed eval set was refused, although it was complete

**Found by** an independent tester (a model). It was a regression of [the marks of absent logs](absent-task-leaves-no-trace.md), and was never released.

**How it showed.** A set of three tasks was killed in the second, and run again. Gates said that its run "lacks the logs of third", although it had that log.

**Cause.** Inspect AI gives a task that has not started a new ID on resumption. The first log's mark had the old ID, and a listed log met only the mark of its own ID.

**Fix.** Each task of an eval set has a further key, which a mark and the task's log both store. It is a hash of the task's index, name, arguments and model, and of the ID of the set's first task.
That task has started before any log finishes, and so keeps its ID.

**Rejected.** Matching by name and arguments if the manifest lists them once. Two sets that are shards of one evaluation have equal tasks, so one shard's log would meet the other's mark,
and a gate would pass without it. `eval_set_id` is no better a scope, because the caller can give both shards one ID.

**Cost.** 19 bytes for each mark and each record of a listed log. A set that resumes with its tasks in another order is still refused.

**Test.** `test_task_with_a_new_id_meets_only_the_mark_of_its_own_set`.
