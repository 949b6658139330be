# Means were pooled into any metric

**Found by** an independent tester (a model).

**How it showed.** Every cost was 8 to 12, and `--metric cost` gave 5.2, because half of the records were means of `resolved`.

**Cause.** A mean names no metric, and nothing compared the option with the run's.

**Fix.** `check_metric_of_means` refuses another metric than the declared one, in the cluster's reads and in gates.

**Cost.** None.

**Test.** `test_means_are_pooled_only_in_the_metric_of_their_run` in `tests/cli/commands/test_gate_bounds.py`.
