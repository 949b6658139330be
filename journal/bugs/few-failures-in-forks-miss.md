# Forks with very few failures had too high a lower bound

**Found by** exact calculation, during the calibration of the score interval.

**Symptom.** With the largest assumed effects, one failure in eight forks of five tests missed in 4.6% of runs. A wider grid showed up to 4.1% for no failure in 24 to 128 small forks,
and **11.6%** for 20 forks of 30,000 tests at 0.9998. The earlier grid had ended at 0.997.

**Cause.** The offset for an unseen low group was scaled by 1 − 1 / n for groups of n tests, although a low group of five tests often shows no failure.
Its limit stopped growing at 0.995, while the skewness of effects grows without bound toward the end of the range. And the ceiling of a monotone bound had no offset beyond about 50 groups.

**Fix.** The scale is (1 − 1 / n) (1 + 3 / n), the limit grows up to elevenfold, and the ceiling always allows for clustered failures.

The rates for small forks are exact: the sum over all patterns of up to seven failures, at the worst true rate. Large forks have 8,000 runs each. The constants were chosen on another grid.

| Designs | Before | After |
|---|--:|--:|
| 8 to 18 forks of 2 to 40 tests | 4.6% | 3.3% |
| 24 to 128 forks of 2 to 40 tests | 4.1% | 3.5% |
| 14 to 28 forks of 2,000 or 30,000 tests, at 0.993 to 0.9998 | 11.6% | 2.6% |

With 2 / n in place of 3 / n, the first row was 3.6%. With 4 / n it was 3.0%, for a third more added width.

Comparisons keep 1 − 1 / n. Five designs of small forks miss in at most 1% of 600 runs there, and the larger scale took the scenario `pair_at_97` from 1.63 to 1.73, beyond its bound on width.

**Cost.** The mean lower margin grows by 6% for eight forks of five tests at 0.9, by 4% for 30 tests each, by 1% to 2% for large forks at 0.97 and 0.99, and by 9% at 0.997.

**Open.** At most one failure in 500 or more forks of 1,000 or more tests misses in 4% to 6.6%.

**Tests.** `test_run_with_at_most_one_failure_is_covered` in `tests/pooling/test_skewed_effects.py`, and `test_offset_of_large_forks_keeps_growing_toward_the_end_of_the_range` in `tests/pooling/numerics/test_margins.py`.
