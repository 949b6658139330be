# Near the end of the range, a gate passed too often

**Found by** an independent tester (a model). Fixed in part.

**Symptom.** Each of eight forks has 200 tests and a normal effect on the latent score. At a pass rate of 0.9, the lower bound of either method exceeded
the true rate in 4.6% of the runs, and in 8.5% with strong effects. It should in 2.5%.

**Cause.** The forks' failure rates are skewed. A run without a bad fork has both a high estimate and a small spread. The bounded interval
let the variance grow in proportion to the failure rate, as that of tests does. That of forks grows about with its square.

**Fix.** Both methods call `compute_skewed_margins`, in which the effects' share of the variance grows with that square. It applies to forks, workers,
shared settings and clusters. Only the margin toward the middle of the range grows, and only if the groups differ more than their tests explain.

Per-test scores in 2,000 runs, with other seeds than the tester's. Means are within 0.4 points.

| Forks, pass rate, the effects' standard deviation | Lower misses before | Now | Median width before | Now |
|---|--:|--:|--:|--:|
| 8, 0.7, 0.4 | 2.8% | 1.8% | 0.222 | 0.232 |
| 8, 0.9, 0.4 | 4.2% | 2.3% | 0.115 | 0.136 |
| 8, 0.9, 0.8 | 8.0% | 3.3% | 0.197 | 0.272 |
| 8, 0.97, 0.4 | 5.5% | 3.0% | 0.046 | 0.065 |
| 8, 0.97, 0.8 | 13.1% | 4.5% | 0.072 | 0.137 |
| 16, 0.9, 0.8 | 6.7% | 3.0% | 0.139 | 0.170 |
| 4, 0.9, 0.4 | 4.0% | 2.9% | 0.205 | 0.293 |
| 8, 0.9, 0 | 1.1% | 1.1% | 0.034 | 0.034 |
| 2, 0.97, 0 | 0.0% | 0.0% | 0.212 | 0.212 |

In 1,000 runs like those of the third row, the misses fell from 8.3% to 3.3% for clusters, from 7.0% to 2.9% for forks on the same tests, and from
8.3% to 4.0% for continuous per-test grades.

**Cost.** The limit was a quarter more median width than 0.3.0 has in 55 reference designs. Three of them grew by over 3% with this fix: eight forks at 0.97 from
1.13 to 1.37 times the oracle's width, which exceeds the bound of 1.3 set for that design; 25 clusters at 0.97 from 1.15 to 1.38; and five
clusters that rarely fail from 1.40 to 1.54. Without effects the median width stays, but groups that differ by chance pay: the mean width in the
last row rose from 0.29 to 0.36. A comparison of means whose runs are both like the second row is 23% wider, though it covered before.

In 3,000 random designs, no estimate changed and no bound moved inward. Two gained the warning `possible_worker_effects`, and one lost
`informative_branch_size`, which compares a bias with the margin. A copy of one record narrowed the interval by over 5% in 40 of the 1,500 with per-test scores, where it
did in 37. The digests of both methods, which are unreleased, changed.

**Rejected.**

- A prototype with the power 1.5 left 4.9% of misses in the third row.
- In another prototype, the effects' measured share of the variance left 3.9% and 5.7% in the rows at 0.97, since the runs that miss also understate that
  share. So a half counts as all. Counting Student's allowance for few forks as an effect made two forks without any twice as wide.
- Widening before the floor of means was distributed moved the other bound inward in 8 of the 3,000 designs.
- Adding the extension to the margins of means of discrete grades put a 99% bound inside the 95% interval in 6 of them.

**Test.** `tests/pooling/test_skewed_effects.py`. For what is open, `tests/known_issues/test_skewed_fork_effects.py`.

## Open

- **Strong effects** still miss too often, as the table shows. The reference design at 0.97 leaves only 3% of width for a stronger rule.
- **Scattered failures** weaken the rule, which takes the skewness from the distance to the end of the range. An independent tester (a model) turned 3% of the passes
  of the fifth row into failures at random. In 1,000 runs, the lower bound then missed in 13.0%, and in 15.3% before the fix. Those failures raised the
  lower bound by over 0.02 in 51% of the runs, and in 2% before the fix. Limiting the margin to 1.5 times Gaffke's took that to 10%, but left 7.5% of misses in the fifth row.
- **`plan`** takes the clusters' design effect from the width of `evidence_interval`, which now has this allowance, though a comparison has none. Its median test count
  grew by 32% for 12 clusters at 0.9, and by 66% for 8 at 0.97.
- **A comparison of per-test scores** has no such allowance. A run like the third row beats an equal baseline without effects in 11.7% of 1,000 comparisons.
  For means, the fix took that from 6.0% to 2.5%. A built attempt applied the rule to the difference at each run's own pass rate, and reached 2.2%. But the
  differences do not show which run has the effects. Two runs like the second row, whose skewness cancels and which miss in 1.4% and 1.7%, went from a width of 0.157 to 0.326.
  That is the more common design, so the attempt was not kept. Attributing the effects by each run's own fit was not tried.
- **Means of continuous grades** without `score_range` do not show where their range ends, and miss in 9.1% of runs like the third row. With the range they miss in 3.9%.
  No rule was tried.

## Review of the fix

An independent tester (a model) confirmed the gains, and found no changed estimate or inward bound in 1,101 random designs. A wider interval can lose more to a copy:
cloning all 16 forks of means on one suite narrowed it by 32%, and by 15% before. That tester found that no open case has a failed attempt by the limit of a quarter more width.
For costs, the factor 1.25 is within it for the reference designs. The attempt for comparisons was not measured on them, and none was built for strong effects or undeclared ranges.
