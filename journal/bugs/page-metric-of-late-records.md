# Late records showed another metric

**Found by** an independent tester (a model).

**How it showed.** Under an estimate of `resolved`, late workers showed their cost, and a null score read 0.

**Cause.** The page printed a record's derived `estimate`.

**Fix.** It averages the scores of the shown metric, and names that.

**Cost.** The column of precisions is gone.

**Test.** `test_late_records_show_the_metric_of_the_estimate` in `tests/server/test_page.py`.
