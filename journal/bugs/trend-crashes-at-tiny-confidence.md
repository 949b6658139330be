# A trend crashed at a tiny confidence

**Found by** an independent tester (a model).

**How it showed.** A `confidence` of 1e-17 gave status 500 and exit code 70.

**Cause.** 1 - `confidence` rounded to 1, and a margin was divided by the quantile 0.

**Fix.** The quantile has a positive minimum, and a corrected confidence is never below the given one.

**Cost.** None.

**Test.** `test_confidence_whose_quantile_rounds_to_0_has_a_report` in `tests/analysis/test_regressions.py`.
