# `Record.from_scores` dropped the tests of a Series

Found by an independent tester (a model).

**Symptom.** 100 workers on the same 200 tests, indexed by integers and with an observation each, covered in 70 of 100 runs.

**Cause.** A Series whose index was not text fell through to the form for lists, which keeps only a mean.

**Fix.** A Series is a list only if the evidence can name its tests. Otherwise its index holds the test IDs, and one that is not text is refused.

**Cost.** Such a caller must convert the index to text, or pass `series.tolist()`.

**Test.** `test_series_does_not_lose_its_tests` in `tests/importers/checks/test_sample_counts.py`.
