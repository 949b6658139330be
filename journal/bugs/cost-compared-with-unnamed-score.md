# A check of cost subtracted the baseline's pass rate

**Found by** an independent tester (a model).

**How it showed.** A table had `reward` and `cost`, and the baseline run one unnamed metric. The check of `cost` passed on 0.53 - 0.80. Two runs give an error.

**Cause.** The command gave whatever metric was requested of a file the name of the other side's unnamed one.

**Fix.** It does so only if the file has one metric, or if no `--metric` chooses among several.

**Cost.** Select the column with `--score-column` to compare one of several with an unnamed metric.

**Test.** `test_unnamed_metric_of_a_run_stands_for_none_of_several_columns`.
