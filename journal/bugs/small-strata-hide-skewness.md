# Small strata hid the skewness of differences and costs

**Found by** the calibration of stratified comparisons.

**Symptom.** With strata of two to four tests and a few regressions, a bound missed in up to 7.7% of runs. One run of costs in strata of two missed in 6.1%.

**Cause.** The third and fourth moments were those of the residuals within strata. Two tests are symmetric about their mean, and one that differs leaves an eighth of its fourth power.
So the corrections for skewness and for sparse differences were lost.

**Fix.** `restore_absorbed_moments` divides the fourth moment by the share that remains. It takes the missing share of the third from the skewness between the strata, only on the side that it widens.
pass@k and pass^k use the same function.

| Design, 600 or 1,000 runs | Misses before | After | Width |
|---|--:|--:|--:|
| Eleven designs of rare regressions, strata of 2 to 4 | 3.7% to 7.7% | 0.2% to 3.0% | 1.13 to 1.23 |
| The same tests in two strata of 60 | 1.9% | 2.0% | 1.00 |
| 100 costs in strata of two | 6.1% | 1.8% | 1.39 |
| Equal models on 120 tests, strata of 2 and of 10 | 2.8%, 3.1% | 3.2%, 3.3% | 1.07, 1.03 |
| Normal scores in strata of two whose means are skewed | 3.3% | 2.7% | 1.04 |

The rows with equal models differ by chance: no bound is narrower than before. The wider bounds are about those of the same tests without strata.

**What failed.** Taking the strata's skewness in full made the last row 1.72 times as wide. It now fades as their spread exceeds their noise.

**Tests.** `test_comparison_with_small_strata_covers_rare_regressions` and `test_costs_in_strata_of_two_tests_keep_the_allowance_for_their_skewness` in `tests/pooling/design/test_strata.py`.
