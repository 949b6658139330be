# Undeclared tags widened without an effect, or were ignored

**Found by** an independent tester (a model).

**Cause.** The interval took the widest fit of any tag, which is wide by chance. Tags with over 1,024 values, or with at most seven effective ones,
were not fitted.

**Fix.** A tag must pass a test whose level is divided among the candidates. Every tag with over seven values is a candidate.

| Design, 300 trials | Before | Now |
|---|--:|--:|
| Width with 1, 2 and 4 tags without an effect, over that without tags | 1.17, 1.30, 1.45 | 1.17, 1.04, 1.02 |
| Coverage, 1,100 passages of 10 questions | 62% | 95% |

**Cost.** Up to six more fits instead of two; one of a tag with many values takes the memory that `cluster_by` would. About 40% of the runs
whose tags of nine values have no effect are still over a quarter wider, and warn.

**Open: up to seven values.** With those as candidates, and without the test, the tester measured 95.5% coverage for six clusters. But an
lm-evaluation-harness suite of six subjects then has the width 0.877 instead of 0.065, so that attempt has failed.

**Test.** `tests/pooling/test_ambiguous_designs.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The test shows 58%. Six subjects of a fixed suite and six sampled clusters give the same records, so any rule that covers the second
widens the first. The case is open because of that width.
