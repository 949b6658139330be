# The verdict on incomplete runs exceeded the memory budget

**Found by** a developer (a model), while measuring the cost of missing scores. No release had it.

**Symptom.** Comparing two runs of 14,000 workers with private tests, each one worker short, took 1.9 GiB under a budget of 1 GiB.

**Cause.** The check counted the stored records, but not the indexes of the filled runs, their filled workers or the late records.

**Fix.** The estimate is twice the stored bytes plus 200 bytes for each distinct ID. It may reach three quarters of a reducer's
budget, and cached indexes make room. Above that the verdict is `inconclusive`, and its reason names `forkline compare`.

**Test.** `test_verdict_fills_in_runs_only_within_the_memory_budget` in `tests/reduce/memory/test_reducer_budgets.py`.
