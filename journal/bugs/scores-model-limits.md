# Scores: attempts at the limits of the model

**Found** as recorded limits; an independent tester (a model) measured them.

## Forks that rarely fail whole: partly fixed

With 16 forks, each broken with probability 0.1, 82% of intervals covered: a run without a broken fork looked certain. The
pseudo-score stood for at most the square root of a fork's tests, and for one test among flat workers. Both exceptions are
deleted, and 99.8% of 400 trials cover. The cost is that a run without any failure has the lower bound of that many branches, 0.79
for 16, until `branch_depth=0` declares shards. A few scattered failures give a higher one. `rare_failing_branch` went from 0.80 to 1.48
times the oracle's width, and `pass_rate_of_99` from 1.17 to 1.43.

That is also the open part: if working forks fail 2% of their tests, 81% of 150 trials cover. Letting a fork always fail whole
covered 99%, but made three sound runs 4.9, 8.5 and 12.9 times as wide as the oracle's interval, from 1.1 to 1.2.

## Long tails: fixed for log-normal costs

30 log-normal scores with σ = 1.5 covered 87%, because a sample that misses the tail understates both mean and spread.
The upper bound of non-negative scores now uses the spread that they would have there. A constant coefficient of variation
reached only 91.6%. A spread that grows faster than the mean covers 95.2% of 1,000 trials, 95.8% with 10 scores, 93.8% with 100
and 93.3% with σ = 2. With 100 scores and σ = 1, the width went from 1.38 to 1.40 times the oracle's.

## Tags that are clusters: open

Twenty tagged repositories with effects cover 55% without `cluster_by`. Clustering by a tag unasked was measured with the
option, and not built. Importers tag every task and subject, and a fixed suite has the same records as a sample of
clusters: six subjects of one suite went from a width of 0.065 to 0.88. A rule for tags with many values only was not tried; it needs an
option that declares a tag fixed.

## A large branch that varies more: not reproduced

One branch with half of the workers and eight times the others' standard deviation covered 100% of 150 trials.

## Clones of every record in every uneven fork: open

These are exactly the records of equal forks that repeat deterministic shards, so the original forks are lost.
With forks of 12, 3 and 1 workers, 32% of 100 trials cover. Nothing new was tried.

**Tests.** `tests/pooling/scores/test_unseen_scores.py`, and `tests/known_issues/test_score_model_limits.py` for what is open.
