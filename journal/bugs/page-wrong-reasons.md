# The page gave wrong reasons

**Found by** an independent tester (a model).

**How it showed.** A run of only nulls had "no record" with the metric, means were shown as "only" an ignored metric, and a slice was refused "for 0 records".

**Cause.** A result without an estimate counted no missing scores, and the refusal counted the first side only.

**Fix.** Such a result has `missing_scores`, the page says that the metric is ignored, and the refusal counts both sides.

**Cost.** None.

**Test.** `test_page_gives_the_true_reason_for_what_it_cannot_show` in `tests/server/test_page.py`.
