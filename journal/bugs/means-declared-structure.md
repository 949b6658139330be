# Means: small forks and uneven subforks were ignored

**Found** as recorded limits; an independent tester (a model) measured them.

| Design, 400 trials | Before | After |
|---|--:|--:|
| Two declared forks of 60 and 2 workers | 12.8% | 97.2% |
| In each of 10 branches, the best of 6 subforks gets 6 workers | 11.5% | 97.5% |

**Cause.** A small fork was taken for stray records, and sizes were compared with scores only at the top level, for a warning.

**Fix.** The branches start at the first declared fork. The forks within a dominant subtree are a further reading, so a small
fork cannot hide them. If sizes predict scores at any depth, the interval also covers equal weights for siblings, with the
per-test method's `fit_siblings`.

**Cost.** Widths over the oracle's, in 200 trials, and in 60 with an option:

| Scenario | Before | After | With the remedy |
|---|--:|--:|--:|
| `stray_lineage` | 1.12 | 45.48 | 1.04, `branch_depth=1` |
| `branches_by_repository` | 4.09 | 5.11 | 1.01, `branch_depth=0` |
| `large_branch_differs` | 11.36 | 15.64 | 3.02, with the same workers in 80 even branches (200 trials) |

**Test.** The first two of `tests/pooling/means/test_forks_and_workers.py`.
