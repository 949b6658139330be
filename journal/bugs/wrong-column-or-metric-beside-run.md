# Commands read another column or metric than was selected

Found by an independent tester (a model).

**Symptom.** Beside a run, `--score-column resolved` read the column `score`, and a candidate of 0.4 passed against 0.7.
`--scorer safety` and `--metric safety` were compared with another metric of the run. `runs submit` overwrote a log's own `score`.

**Cause.** `score` was both a name and a wildcard. A run's metric reached the importer as if the caller had given it, and any `--metric`
allowed two names to be paired.

**Fix.** The options say whether the metric is the run's. A log keeps the name that each metric has in its file. Two different names are
one metric only under an explicit `--metric score`, and an alias never replaces a stored metric.

**Cost.** Comparing a column `passed` with a column `resolved` needs `--metric score`.

**Tests.** The first four of `tests/cli/sources/test_score_definitions.py`.
