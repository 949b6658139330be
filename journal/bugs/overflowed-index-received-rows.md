# A spread run's progress stayed null

**Found by** an independent tester (a model), on a healthy cluster.

**Cause.** An index that overflows is emptied. Another stream of the same addition then added rows to it, so the progress count chose
that index, and failed.

**Fix.** An index that has overflowed refuses every chunk.

**Test.** `test_index_that_has_overflowed_stays_empty` in `tests/reduce/memory/test_runs_over_budget.py`.
