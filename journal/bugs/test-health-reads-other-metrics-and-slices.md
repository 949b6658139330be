# Test health read other metrics and slices

**Found by** an independent tester (a model).

**How it showed.** With `--metric resolved`, the nulls of a metric named `score` counted as errors. With `--where`, a
graded score outside the slice was refused.

**Cause.** Any null under `score` was taken for a null in place of all metrics. Scores were validated before the slice
was known.

**Fix.** Such a null counts only if the test has no other metric in that record. Requiring a value that is no object
failed, because exports write a bare null as an object. Scores are validated when the report is built.

**Cost.** None.

**Test.** `tests/analysis/test_outcome_counts.py`.
