# `--metric score` let a more lenient scorer pass a comparison

**Found by** an independent tester (a model).

**How it showed.** Two evaluations gave equal responses, one under `match(location="any")` and one under `match(location="end")`. `compare` refused them, but with
`--metric score` it passed `--at-least 0.1`. A suite whose tasks have different scorers needs that option.

**Cause.** The option declares that metrics with different names are one. It also turned off the comparison of the scorers' options, and a submission with it stored no name by which to find them.

**Fix.** The definition in a record's metadata keeps that name as `waived_metric`. Scorers of one name must have equal options, with or without the flag.
A definition of 0.5.0 has no such field, so its scorer is checked if it is the only one.

**Rejected.** Comparing every scorer that both logs have would refuse a difference in a scorer that nobody selected.

**Cost.** Such a comparison needs `--allow-mixed-scoring`. The field is optional, and is no part of a record's ID.

**Limit.** A log with several scorers that 0.5.0 submitted with `--metric score` does not say which one was selected, and keeps its waiver.

**Tests.** `test_metric_score_waives_only_the_names_of_scorers` and `test_only_scorer_of_a_run_of_release_0_5_0_is_checked_under_metric_score`.
