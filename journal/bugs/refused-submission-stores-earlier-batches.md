# A refused `runs submit` had stored most of its records

**Found by** an independent tester (a model), with a real node.

**How it showed.** The last of 1,000 records was outside the run's `score_range`. The command exited with 2, and the run kept 947 records.

**Cause.** Only the node checked `score_range` and `require_scores`, one batch at a time.

**Fix.** The command applies the node's `ScorePolicy` while it spools, before it creates the run or sends anything.

**Cost.** For a run with such a constraint, the command loads Numba. A submit token cannot read the run, so the node still refuses batch by batch, and the error says that other records may be stored.

**Tests.** `test_record_that_the_run_refuses_stops_the_submission_before_any_is_sent` and the next test in `tests/cli/commands/test_submit_command.py`.
