# A plan for a power of 80% reached 23% to 38%

**Found by** an independent tester (a model).

**Cause.** The plan had a formula of its own. It omitted the weights if the past run had repeats, had no degrees of freedom for clusters, and gave both runs the past run's variance.

**Fix.** `planned_comparisons.py` builds the terms that a comparison of a given size is expected to have, and the comparison's formula gives their margin. The plan is the least
size at which the difference exceeds that margin with the requested power. The other run may lie on either side of the past one. The explanation has the weights' effect, the skewness
and the clusters in `score_spread`, because an interval does not show them apart from its allowances.

| Design | Found before, of 48 | Now |
|---|--:|--:|
| Weights, and repeats in the past run | 11 | 36 |
| Clusters of 40 tests, difference 0.15 | 18 | 42 |

In 200 comparisons each, 19 designs had a power of 81% to 100%. They include those two, a pass rate of 0.98 (84%), deterministic scores, forks, a fixed tag and costs.

**What it costs.** Plans are larger, and generous for costs (96% and more). A fixed tag with eight or more values is taken to gain values with the tests, unless `--cluster-by none`.
A plan needs an explanation from 0.6.0.

**Changed test.** One test required a plan to ignore the allowance for skewed clusters, which the comparison has. It now requires exactly that of the *past run's* allowance.

**Tests.** `tests/pooling/test_planning.py`.
