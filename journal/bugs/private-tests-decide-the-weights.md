# Beside shared tests, a few more private tests decided the weights

**Found by** an independent tester (a model).

**Symptom.** 128 workers shared 180 tests and had about 20 of their own, and better workers finished a few more. A true score of 0 passed
`--at-least 0` in 22 of 24 runs as means, with the estimate +0.33, and in 17 of 24 with per-test scores.

**Cause.** Both methods judged evenness by test counts, which differed by 2%, while the weights differed severalfold. For means, the line searches of the
discounts moved nearly all weight to the workers with the most private tests, to gain 2% to 5% of the variance. For scores, a worker's weight comes from its private tests.

**Fix for means.**

- A search that ends at the limit of its step is used only if it lowers the variance by a factor of 1.1.
- The interval covers the mean with *even* discounts, which do not depend on a worker's own IDs. That alone restores the coverage: with the search forced on,
  the lower bound of `private_3` missed in 2.0% of 200 runs, at 2.2 times the width. So the factor 1.1 decides only the width.
- The effect of shared samples subtracted the common IDs as one average fraction. With unequal sizes, the remainder looked like a cluster with one degree
  of freedom, and made `private_often_0` 40 wide instead of 0.6. They are now subtracted from each overlap.

**Fix for scores.** One query gives each worker's share of the distinct tests, and siblings are even only if those shares are. Deviations of under a tenth no longer
count as even among many workers: 3% among 40,000 bias the estimate by several standard errors.

**What failed.**

| Attempt | Result |
|---|---|
| No line search | `nested_prefixes` and `near_clones` had 2.4 and 2.0 times the oracle's width, for 1.1 and 1.0 |
| A threshold on the gain alone | `near_clones` gains 6%, as much as the faulty designs. Its search ends at a minimum, and theirs at the limit |
| The weak test for a trend, applied to the even discounts | `nested_prefixes` had 1.36. The test now allows for the noise of shared tests |
| Shares alone for scores | Forks that only repeat a suite beside workers with other tests were equalized. Runs whose test sets have equal weights are exempt |
| Leaving the warning `informative_branch_size` as it was | Gates refused the designs, whose forks have equal attempts |
| Leaving the weight of a missing worker as it was | Further workers can turn the search off, and the gate's bound was then too high in one design of `tests/gates/test_bounds.py` |

**Cost.** [Workers that share most tests](../shared-tests.md) has the coverage, the widths and the times.

**Tests.** `tests/pooling/means/test_worker_weights.py`, `tests/pooling/design/test_worker_shares.py`, and `python -m calibration.shared_tests`.
