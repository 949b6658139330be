# An iterator as the evidence of a Series raised `TypeError`

**Found by** an independent tester (a model). No release had it.

**Symptom.** `Record.from_scores(filtered_series, generator)` raised `TypeError`, where 0.3.0 raised `InvalidRecordError`.

**Cause.** The check that a Series keeps its tests took the length of `evidence` before its validation.

**Fix.** That check skips a value without a length, which the validation then refuses by name.

**Test.** `test_series_does_not_lose_its_tests` in `tests/importers/checks/test_sample_counts.py`.
