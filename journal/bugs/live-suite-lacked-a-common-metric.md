# A live suite with differently named scorers could not be gated

**Found by** the developers, and recorded as a limit of release 0.5.0.

**How it showed.** `check RUN --metric score` passed on the logs of two tasks, and was refused on their live run unless that was created with the option.

**Cause.** Only a set of files saw both names, and stored them as `score`.

**Fix.** At the end of an evaluation whose tasks each have one metric, under different names, the reporter sends the logs again with that alias.

**Rejected.** Storing the alias for every task would rename the default metric of ordinary runs, which then have none in common with their baselines of 0.5.0.

**Cost.** Those logs are read and stored twice.

**Limit.** Tasks in separate processes still need the run to be created with `--metric score`.

**Tests.** `test_tasks_of_one_process_pool_their_differently_named_scorers`, and for the limit `tests/known_issues/test_live_suites.py`.
