# Scores: tool outputs hid an observation that some workers lack

**Found by** an independent tester (a model).

**Cause.** Among observations that are listed by test, a factor needed nine tenths of the records.

**Fix.** Four tenths suffice if no factor has all records and the records' means differ. The outputs that are arranged with the setting then count
too, since the records do not distinguish them.

| 60 workers with shared outputs, 120 trials | 0.3.0 | Now |
|---|--:|--:|
| Coverage, 15 lack an environment | 38% | 94% |
| Coverage, 25 lack one | 56% | 98% |
| Width, no environments or effects | 0.118 | 0.125 |
| Width, fork effects only | 0.384 | 0.552 |
| The same with `fixed_kinds=["observation"]` | 0.384 | 0.384 |

**Wrong guess.** Half of the records covered only 89% of the first row.

**Test.** `tests/pooling/test_ambiguous_designs.py`.
