# Sequential intervals missed, also in random order

**Found by** an independent tester (a model).

**How it showed.** With an easy shared suite, 10 of 10 intervals missed after 12 of 500 workers. With 85% of the workers on one prompt or cluster,
64% of runs covered at all looks. A false `--assume-random-order` was never noticed.

**Cause.** The interval was scaled around the provisional mix of shared and private tests, and waited only for a second fork.

**Fix.** It also covers the estimate projected to the final share of private tests, with their sampling error. Runs with prompts, models or one
cluster wait for 44 workers, after which a group of a tenth is unseen in under 1%. A gate refuses the assumption at four standard errors if position
predicts score, or if the baseline scores differently on the reported tests.

**Cost.** Such runs stop no earlier than at 44 workers, or three quarters of a small run, unless the kinds are fixed.

**Wrong guess.** A linear trend missed sorted scores, because an export lists each ingress's records in turn. The serial correlation finds them.

**Open.** A rarer group, and first workers that all pass, give the same records as a run without that group and as a better model. No check at that
look can tell them apart. `tests/known_issues/test_untraced_gaps.py` shows both, the first for a prompt and for a cluster.

**Rejected.** While only one prompt has been seen, giving an unseen group the largest share that n workers miss in 1% of runs, at either
end of the range. These are 100 trials of a look after 50 of 200 workers with a pass rate of 0.75, where the rare prompt fails everything:

| | Now | With that share |
|---|--:|--:|
| Coverage with 2% and 4% of rare workers, of 200 tests each | 79%, 85% | 100% |
| Median width without a rare prompt, 200 tests a worker | 0.027 | 0.113 |
| The same, 20 tests a worker | 0.086 | 0.167 |

Every sound run with one prompt or model would be two to four times as wide at that look. Withholding the interval until a second
prompt appears would deny it to all of them.

**Test.** `tests/pooling/test_incomplete_attempts.py`, and `test_assumed_random_order_is_checked`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules.

- A false declaration of random order: the test shows a lower bound of 0.94 for a true 0.6, and the argument holds.
- Rare groups: the tests only demanded a bound below 0.4 of a run without such a group, which showed no miss. The reviewer replaced them by one of
  coverage, which is 82% for a prompt or cluster of 3% of the workers. The rejected rule reaches the coverage, at far over a quarter of the width. It
  was measured for prompts only.
