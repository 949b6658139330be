# A live run was gated on the first of several reducers

**Found by** an independent tester (a model).

**How it showed.** With `Epochs(4, ["pass_at_4", "mean"])`, a mean of 0.5 passed `--at-least 0.8`. The log was refused.

**Cause.** The reporter passed its own choice of a reducer to the import of the log.

**Fix.** It streams the samples under `mean`, or else the first reducer, and imports the log without a choice. That fails as for a file, so the reporter warns and gates refuse.

**Cost.** Such a task needs a `headline_metric` with a reducer, or a submission with `--reducer`.

**Test.** `test_run_with_several_reducers_is_refused_like_its_log`.
