# The long-tail margin widened light-tailed runs

**Found by** an independent tester (a model), before the release of the change that caused it.

**Cause.** Means got the whole extension at any coefficient of variation above 1, and non-negative per-test scores always.

**Fix.** Per-test scores get it only if they vary enough and the highest has a large share of the squared deviations, which grades
at a ceiling have not. A mean shows neither sign nor ceiling, so its extension falls to under a quarter of the width by 100 scores.

One record, 500 trials:

| Design | 0.3.0 | Now |
|---|--:|--:|
| Width, mean of 1,000 N(0.07, 1); the tester had 0.308 | 0.124 | 0.151 |
| Width, 100 per-test grades; the tester had 0.228 | 0.139 | 0.139 |
| Width, mean of 30 N(0.5, 1) | 0.731 | 1.803 |
| Width, mean of 50 grades | 0.230 | 0.351 |
| Coverage, 30 log-normal scores, σ = 1.5: mean, per test | 78.0%, 86.4% | 96.4%, 96.0% |
| 100 of them | 83.4%, 90.2% | 90.2%, 92.4% |
| 100 with σ = 2 | 73.4%, 83.0% | 81.2%, 92.6% |

**Cost.** The mean of 100 log-normal scores with σ = 1.5 covered 94.7% without the limit.

**Open.** A mean of few signed or graded scores is the same record as one of costs, and stays wide: 78% coverage was worse.

**Tests.** `tests/pooling/test_light_tail_width.py`, `test_round_numbers_follow_a_shift` in its original form, and
`tests/known_issues/test_ambiguous_moments_and_inputs.py` for what is open.
