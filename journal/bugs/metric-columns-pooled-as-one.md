# Tables of different metrics were averaged

**Found by** an independent tester (a model).

**How it showed.** Sandboxes that timed out wrote only rows of the metric `timeout`, with the value 1. A model that resolved 0.34 of the
tests passed 0.6 with 0.693. One file with the same rows was refused.

**Cause.** Files without a common test may each have their own metric, as the logs of two tasks do. That also applied to a table's column of
metrics, which can name any measurement.

**Fix.** Such tables need `--metric score`.

**Cost.** Two benchmarks in that format need the option too. `--metric resolved` still refuses a file without that metric.

**Test.** `test_tables_with_different_metric_columns_need_a_declaration` in `tests/importers/checks/test_sample_counts.py`.
