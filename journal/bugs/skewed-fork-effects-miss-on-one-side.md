# Near the end of the range, a gate passes too often

**Found by** an independent tester (a model). Open.

**Symptom.** Each fork has 200 tests and a normal effect on the latent score. The table has the percentage of 2,000 runs whose lower bound
exceeds the true pass rate, which should be 2.5. Means and per-test scores agree. The upper bound misses in under 1.4%.

| Pass rate, and the effects' standard deviation | 0.7, 0.4 | 0.9, 0.2 | 0.9, 0.4 | 0.9, 0.8 | 0.97, 0.4 |
|---|--:|--:|--:|--:|--:|
| 8 forks | 2.9 | 3.7 | 4.6 | 8.5 | 6.2 |
| 16 forks | 3.6 | 3.7 | 4.8 | 7.2 | 5.9 |

**Cause.** The forks' failure rates are skewed. A run without a bad fork has both a high estimate and a small spread. The bounded interval
lets the variance grow in proportion to the failure rate, as that of tests does. That of forks grows about with its square.

**Attempt.** A prototype outside the method let the forks' variance grow with a power of the failure rate. Each cell has the percentage of misses
in 20,000 runs of 8 forks, and the median width over that for the power 1.

| Power | 0.9, 0.4 | 0.9, 0.8 | 0.97, 0.4 |
|---|--:|--:|--:|
| 1 | 4.2, 1 | 7.7, 1 | 5.6, 1 |
| 1.5 | 3.3, 1.07 | 4.9, 1.16 | 4.4, 1.15 |
| 2 | 2.3, 1.21 | 2.3, 1.49 | 3.4, 1.53 |

Only the square comes near the level, at up to half more width. The power 1.5 removes about half of the excess. Neither was built in: it would change every bounded
interval with fork effects in both methods, the first stage of gates, and the calibration.

**Test.** `tests/known_issues/test_skewed_fork_effects.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The test shows 59 misses in 600 runs for either method. The attempt has not failed by the measure of the other entries: its widths are
those of runs with effects, and its cost in sound runs is unmeasured. A fix is possible, and was not made.
