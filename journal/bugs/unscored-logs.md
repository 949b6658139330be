# A log without scores hid a conflict, or changed the metric of its run

Found by an independent tester (a model), once logs whose samples all errored were accepted.

**Symptom.** After such a log, shards with the reducers `mean` and `max` passed at 0.867 for a mean of 0.25.
A run without a metric sealed as "no scores" if the log's scorer had object values.

**Cause.** Each definition was compared only with the first of its task or test, whose unknown fields match anything.
The nulls were named after the scorer, and the other logs' scores after its key.

**Fix.** All distinct definitions of a task or test are compared. An unscored log has nulls in every metric that its scorers declare.

**Rejected.** Storing every log's metric as `score` too would rename the metric of existing pipelines.

**Cost.** An unscored log that declares no metric name needs `--score-key` or `--scorer`, unless its run has a metric.

**Tests.** `tests/cli/commands/test_submit_command.py`.
