# A live evaluation failed to report, and nothing showed it

**Found by** independent testers (models).

| Trigger | Cause | Fix |
|---|---|---|
| An outage under `--display none` | Inspect AI then discards log messages | The reasons and the remedy go to standard error at the end |
| The only task of a process plans no sample, and fails before its first score | Its mark needs a test, and the process had none | The failure sends the mark on a sample that has ended, or else on a placeholder |

**Cost.** After a successful retry, a placeholder stays as one missing score.

**Limit.** Such a process leaves no record if it is killed before its first score.

**Tests.** `test_outage_is_reported_under_every_display` and `test_gate_refuses_a_process_whose_only_task_plans_nothing_and_fails`.
