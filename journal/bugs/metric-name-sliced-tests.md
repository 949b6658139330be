# `--where dataset=correct` dropped the tests that lacked that metric

**Found by** a review of the journal by an independent tester (a model).

**Symptom.** The column `dataset` held metric names, and each test had one row. 70 passes among 100 tests passed a bound of 0.8.

**Cause.** A column with one value for each test is a tag, and a slice omits the other tests.

**Fix.** The slice is refused if the value is a known name of a score, the score column has a generic name, and some tests have another
value. `--tag-column` or `--test-column` declares that it is a set of tests.

**Cost.** A data set that is really named `accuracy` or `reward` needs that option. A metric with an unknown name, and a slice of a run, are
not detected.

**Test.** `test_name_of_a_metric_does_not_slice_tests_with_one_row_each` in `tests/importers/tables/test_row_selection.py`.
