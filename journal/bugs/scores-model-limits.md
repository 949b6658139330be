# Scores: attempts at the limits of the model

**Found** as recorded limits; an independent tester (a model) measured them.

## Forks that rarely fail whole: partly fixed

With 16 forks, each broken with probability 0.1, 82% of intervals covered: a run without a broken fork looked certain. The
pseudo-score stood for at most the square root of a fork's tests, and for one test among flat workers. Both exceptions are
deleted, and 99.8% of 400 trials cover. The cost is that a run without any failure has the lower bound of that many branches, 0.79
for 16, until `branch_depth=0` declares shards. A few scattered failures give a higher one. `rare_failing_branch` went from 0.80 to 1.48
times the oracle's width, and `pass_rate_of_99` from 1.17 to 1.43.

That is also the open part. The pseudo-score of a fork of m tests stands for 1 + (m − 1) / (1 + F)^p of them, where F counts failures.
Each p below was built and measured: coverage in 300 trials in which working forks fail 2% of their tests, and the median width of sound runs
over that of 0.3.0, in 150 trials.

| p | Coverage | 60 workers that pass 70% | 20 that pass 99% | 8 forks that pass 97% | 10 forks on Zipf tests |
|---|--:|--:|--:|--:|--:|
| 2, as released | 77% | 1.00 | 1.02 | 1.00 | 1.02 |
| 1.5 | 77% | 1.00 | 1.07 | 1.00 | 1.02 |
| 1 | 77% | 1.00 | 1.32 | 1.00 | 1.02 |
| 0.5 | 77% | 1.01 | 2.32 | 1.75 | 1.10 |
| 0 | 100% | 1.30 | 6.87 | 10.76 | 4.35 |

No p gains anything within a quarter, and no other method reaches the coverage there. With probability 0.9^16 = 18.5% no fork is broken, and the records are
then distributed exactly as those of a sound run with mean θ. To cover 92% of the time, the lower bound must be at most 0.9 θ in at least
1 − 8 / 18.5 = 57% of sound runs, so in the median one. For 512 workers in 16 forks with 90% shared tests and θ = 0.68, that is a lower margin
of 0.068, where the whole width is 0.028.

**Lowering a score can raise the lower bound** for the same reason. With 16 forks, all tests pass in 18.5% of runs whose mean is 0.9, so the
bound of that run must be at most 0.9. A monotone bound could then never exceed 0.9 with 16 forks, whatever their scores, and a run that passes 99% of
2,000 tests would be about ten times as wide. With `branch_depth=0`, pass/fail scores have Clopper and Pearson's bound, which is monotone.

## Long tails: fixed for log-normal costs

30 log-normal scores with σ = 1.5 covered 87%, because a sample that misses the tail understates both mean and spread.
The upper bound of non-negative scores now uses the spread that they would have there. A constant coefficient of variation
reached only 91.6%. A spread that grows faster than the mean covers 95.2% of 1,000 trials, 95.8% with 10 scores, 93.8% with 100
and 93.3% with σ = 2. With 100 scores and σ = 1, the width went from 1.38 to 1.40 times the oracle's.

## Tags that are clusters: fixed for tags with many values

Without `cluster_by`, every test counted as independent. A fixed suite has the same records as a sample of clusters, so the interval now
covers clusters by a tag with more than seven effective values, and `cluster_by="none"` declares the other reading.

| Values, tests, σ; 200 trials | Coverage before | Now | Width before | Now |
|---|--:|--:|--:|--:|
| 20, 500, 0.6 | 54% | 94.5% | 0.203 | 0.592 |
| 20, 500, 0.2 | 84% | 93.5% | 0.179 | 0.258 |
| 8, 500, 0.3 | 54% | 94% | 0.182 | 0.499 |
| 600, 3,000, 1 | 76.5% | 96.5% | 0.101 | 0.176 |
| 20, 500, 0.5, in a comparison | 60% | 95.5% | 0.277 | 0.713 |
| 8, 500, 0 | 95.5% | 96.5% | 0.176 | 0.195 |
| 6, 500, 0.3 (open) | 45.5% | 45.5% | 0.181 | 0.181 |

Fewer values stay open. Importers tag every task, and the same fit takes a sound run, six subjects of one suite, from a width of 0.065 to 0.88.
Each of up to two tags costs one more fit, and no round. The warning is `missing_cluster_tag`, because clients of 0.3.0 cannot read a new one.

## A large branch that varies more: not reproduced

One branch with half of the workers and eight times the others' standard deviation covered 100% of 150 trials.

## Clones of every record in every fork: fixed

These are exactly the records of equal forks that repeat deterministic shards. Every reading kept one fork, whose workers then counted as
independent. `hidden_forks.py` now groups them by their means, in as many ranges as there are forks.

| Workers in each fork, σ; 200 trials | Coverage before | Only after an F test at 5% | Now |
|---|--:|--:|--:|
| 12, 3, 1; 0.5 | 34.5% | 81% | 99% |
| 12, 3, 1; 0.2 | 48.5% | 67.5% | 100% |
| 8, 8; 0.5 | 43.5% | 77% | 100% |
| 20, 8, 4, 2, 1, 1; 0.2 | 43.5% | 79% | 99% |

**Cost.** Deterministic shards that two, three and six forks repeat are 21, 6 and 4 times as wide, and one-test workers get the whole range.
`branch_depth=1` gives them the floor.

**Tests.** `tests/pooling/scores/test_long_tails.py` and `test_undeclared_groups.py`, and `tests/known_issues/test_score_model_limits.py`
for what is open.

## Review

An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the rejected rules.

- Broken forks: the test shows 79%, and the argument and its figures hold.
- A lower score that raises the bound: the test shows 0.79 and 0.94. The argument holds for a method that covers forks that fail whole. A monotone
  bound must give up that coverage or the width.
- Few tagged clusters: see [that entry](undeclared-cluster-tags.md).
