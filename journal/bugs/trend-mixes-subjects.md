# The trend mixed benchmarks and models

**Found by** an independent tester (a model).

**How it showed.** "Compare with previous" paired different benchmarks, and an amended copy of an old run was the newest night.

**Cause.** The page took the next row.

**Fix.** `trend_series.js` divides runs by the labels that say what they measure, and puts a copy at its original's time. Requiring equal labels would have split every series that has a commit label.

**Cost.** It is a heuristic. A label with another name whose values never return does not split a series.

**Test.** `test_trend_pairs_only_runs_of_one_subject` in `tests/server/test_page.py`.
