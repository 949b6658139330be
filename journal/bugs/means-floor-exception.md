# Means: the floor had an exception

**Found** as a recorded limit; an independent tester (a model) reproduced it.

**Symptom.** If most records had the precision that Forkline derives for equal scores, the interval could be 15 times narrower
than pooling the distinct evidence at the records' precisions.

**Cause.** The pooled variance replaced those precisions in the floor, to give the exact binomial bound.

**Fix.** The exception is deleted.

**Cost.** Derived precisions are low and ignore the unit. No failure in 1,000 one-test workers has the upper bound 0.054, not
0.0037. 500 single costs near 0.035 have the margin 0.045, where their standard error gives 0.0008. Per-test scores have no such floor.

| Width over the oracle's | Before | After | With the remedy |
|---|--:|--:|--:|
| `one_base_model` | 1.02 | 1.34 | 1.02, `fixed_kinds` |
| `one_test_each` | 1.04 | 1.45 | 1.03, per-test scores |
| `400_workers_near_0` | 1.08 | 3.17 | 1.08, per-test scores |

**Failed attempt.** Deriving one score's precision from its own magnitude gives those costs the margin 0.0012 in every unit. But
small costs are the same records as low grades: 30 grades near 0.035, of which 5% are 1, went from 100% coverage to 80.7% in 300 trials.
It also biased `naive` by 13%, and earlier releases would take such precisions for measured ones. A `score_range` of 0 to 0.05, in
`Record.from_scores` and in the run, gives 0.0019 in every unit.

**Test.** `test_interval_is_never_narrower_than_the_distinct_evidence`, which skipped such records, and
`test_one_task_workers_have_the_floor_of_their_derived_precisions`. `tests/known_issues/test_mean_model_limits.py` shows the dependence on the unit.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The test shows margins of 0.045 and 0.0012 for the same costs in two units. The attempt is real, and lost coverage. The bug only adds
width.
