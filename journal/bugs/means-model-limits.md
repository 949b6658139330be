# Means: attempts at the limits of the model

**Found** as recorded limits; an independent tester (a model) measured the long tail. Coverage in 600 trials for log-normal
scores, and else in 300:

| Design | Before | After |
|---|--:|--:|
| 30 log-normal scores, σ = 1.5 | 77.7% | 95.7% |
| 10 and 100 of them | 72.0%, 85.7% | 94.7%, 94.7% |
| 30 in six records | 82.2% | 91.3% |
| 30 with σ = 1 and σ = 2 | 87.2%, 66.2% | 93.2%, 92.2% |
| 16 forks, each broken with probability 0.1 | 77.3% | 99.3% |
| The same, where working forks fail 2% of their tests | 77.3% | 77.3% |
| A difference at the correlation −0.8, in 20 shards | 87.3% | 96.7% |
| The same in one record for each run | 83.3% | 83.3% |

**Long tails.** A sample that misses the tail understates its mean and spread. The upper margin now has the per-test method's
extension, which makes the first row 2.5 times as wide. A mean does not show that its scores are non-negative, so one record of
signed scores with a positive mean pays too.

**Broken forks.** A run without a failure looked certain. The pseudo-score now stands for a branch, as for per-test scores.
100 workers that fail 20 tests each have the upper bound 0.036 until `branch_depth=0`. The case with scattered failures is open,
for the reason in [scores-model-limits.md](scores-model-limits.md).

**Negative correlation.** The bound on it was cut at 0. It now goes below 0 if the residuals show that. Single records cannot, and
assuming −1 for them would widen every such comparison by 41%, so that case is open.

**Not reproduced.** A branch with half of the workers and eight times the others' standard deviation covered 97.0%. One to five
forged records beside 100, with 3 to 10⁹ times the precision, left 91.3% to 94.7% in seven designs.

**Weak undeclared sharing, and weakly biased precisions,** stay open, with no new attempt. Their two scenarios were exempt from
the coverage bound. They are now expected failures, and the suite fails if they pass.

**Tests.** `tests/pooling/means/test_unseen_outcomes.py`, and `tests/known_issues/test_mean_model_limits.py` for what is open.
