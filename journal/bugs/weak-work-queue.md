# A work queue with effects below the noise undercovered

**Found by** an independent tester (a model).

**Cause.** The interval covered equal weights only after a test at 10%. Among many uneven workers, a trend that it misses still exceeds the standard error.

**Fix.** From 20 uneven workers on, a test with weights by size at 30% suffices.

| Coverage of scores and of means, 300 trials | Before | Now |
|---|--:|--:|
| 40 workers | 89%, 92% | 95.7%, 96.3% |
| 200 workers | 67%, 74% | 90.0%, 92.3% |

**Cost.** By design, 30% of the sound runs with so many uneven workers also cover equal weights, unless `branch_depth=0`. The second row stays below 95%.

**Test.** `tests/pooling/test_ambiguous_designs.py`.
