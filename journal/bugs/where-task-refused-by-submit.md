# `runs submit --where task=NAME` was refused for logs

**Found by** an independent tester (a model), with Inspect AI and a real node.

**How it showed.** An open run expects every task of an eval set. The documented option to store only one exited with 2.

**Cause.** The command took any condition on logs for a slice, which it cannot store. Only the search for absent logs knew that `task` selects some.

**Fix.** The command leaves out the logs of other tasks, with a notice for each, and refuses a task that no log has.

**Cost.** None.

**Test.** `test_where_task_submits_one_task_of_an_eval_set` in `tests/cli/commands/test_submit_command.py`.
