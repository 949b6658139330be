# Live records were refused for a metric `score` that they lacked

**Found by** an independent tester (a model). In each case the error was "have the metrics 'score' and 'includes'".

| Trigger | Cause | Fix |
|---|---|---|
| After an outage, `runs submit` completes a live run whose task has two scorers | The command stored the selected metric as `score` too, and the live report had not | It adds no alias if the run holds that task and metric without one |
| The same, if each task has one scorer and their names differ | The reporter adds the alias `score` last, and the check took the stored metric for another | Stored records are checked under their only metric, if the submitted logs have all of their tests |
| A live run was created with `--metric score`, and a gate does not repeat the option | Only the finished log said which metric `score` stands for | Each streamed sample says so too |

Accepting the alias in the first case was rejected, because the run's default metric would then have only the later tests.

**Cost.** A submission of logs with several metrics to a run without a `metric` reads the run's first 1,000 records once more.

**Tests.** `test_unreported_shard_with_two_scorers_joins_its_live_run`, `test_unreported_task_with_another_scorer_joins_its_live_run` and
`test_live_run_with_the_metric_score_is_gated`.
