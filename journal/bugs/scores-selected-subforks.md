# Scores: selection of subforks was covered only if a test found it

**Found by** an independent tester (a model).

**Symptom.** In each of 8 branches, the best of 8 subforks got 20 workers and the others one. With effects of σ = 0.05, 34% of
intervals covered. And gates refused 6% to 26% of some uneven runs without selection for `informative_branch_size`.

**Cause.** The interval covered equal weights for sibling forks only after a t test, which has little power where small forks are
noisy. The warning's t test assumed that small and large forks vary alike.

**Fix.** The interval always contains the own interval of the estimate with equal weights for the branches and the sibling forks
within them (`fit_forked_branches`). The warning needs a slope under both unweighted and size-weighted least squares.

| Branches × subforks, workers of the best, σ; 300 trials | Coverage before | Now | Width before | Now |
|---|--:|--:|--:|--:|
| 8 × 8, 20, 0.05 | 34% | 98% | 0.081 | 0.157 |
| 8 × 8, 20, 0.03 | 64% | 98% | 0.071 | 0.136 |
| 8 × 8, 6, 0.1 | 84% | 98% | 0.170 | 0.179 |
| 30 × 3, 5, 0.05 | 78% | 97% | 0.074 | 0.099 |
| 3 × 10, 20, 0.07 | 78% | 99% | 0.228 | 0.359 |
| 8 × 8, 12, 0.07, with 90% shared tests | 77% | 97% | 0.168 | 0.255 |
| 8 × 8, 12, 0.07, compared with a run without selection | 65% | 99% | 0.150 | 0.284 |
| 8 × 8, 20, 0.05, without selection | 95% | 99% | 0.091 | 0.133 |

False warnings fell from 8.7% to 1.3% for branches of 1 to 12 workers, and from 26% to 3.3% for two of 1 beside eight of 10.

**Cost.** Very uneven trees are wider without selection too, as the last row shows; branches of 1 to 12 workers by 3% to 14%. Even
trees do not change, and there is no further round. If the worst two of ten branches are cut to a tenth, the warning no longer
appears (0.3%, from 37%); the interval covers 94% there.

**Rejected.** Equal weights above the branches without a test: one stray fork would get half of the weight at one degree of freedom,
and `branch_depth` could not undo that.

**Test.** `tests/pooling/scores/test_branch_effects.py`.
