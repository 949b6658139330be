# The long-tail margin widened light-tailed runs

**Found by** an independent tester (a model), before the release of the change that caused it.

**Cause.** Means got the whole extension at any coefficient of variation above 1, and non-negative per-test scores always.

**Fix.** Per-test scores get it only if they vary enough and the highest has a large share of the squared deviations, which grades
at a ceiling have not. For a mean, it falls to under a quarter of the width at a coefficient of variation that costs reach only with
an outlier. Discrete grades from 0 to 1 show in a mean's sum and sum of squares, and get the upper bound of that range.

One record. The current figures of means are from 300 trials, and the others from 500:

| Design | 0.3.0 | Now |
|---|--:|--:|
| Width, mean of 1,000 N(0.07, 1); the tester had 0.308 | 0.124 | 0.151 |
| Width, 100 per-test grades; the tester had 0.228 | 0.139 | 0.139 |
| Width, mean of 30 N(0.5, 1) | 0.731 | 1.714 |
| Width, mean of 50 grades | 0.230 | 0.245 |
| Coverage, 30 log-normal per-test scores, σ = 1.5 | 86.4% | 96.0% |
| 100 of them: mean, per test | 83.4%, 90.2% | 92.0%, 92.4% |
| 100 with σ = 2 | 73.4%, 83.0% | 93.3%, 92.6% |

**Wrong guess.** Limiting a mean's extension from 30 scores on kept 100 N(0.5, 1) scores at a width of 0.49, where they now have 0.64,
and 400 N(0.2, 1) at 0.24, now 0.34. But 100 log-normal scores with σ = 2 then covered 82.0%.

**Open.** A mean of signed scores stays wide, and no default can fix that. For any positive mean whose standard error is at most
that mean, there are as many non-negative scores with the same record. Narrowing the one undercovers the other. Per-test scores
have Student's width, and the range −4 to 5 gives 1.16 for the 30 scores and 0.51 for the 100.

**Tests.** `tests/pooling/scores/test_long_tails.py`, `tests/pooling/means/test_coverage.py`, and
`tests/known_issues/test_mean_model_limits.py` for what is open.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The tests show an upper margin of 4 times Student's, and widths of 1.6 and 2.4 times. That equal records exist does not by itself show
undercoverage; the measured 82% of the wrong guess does, for that rule. The bug only adds width.
