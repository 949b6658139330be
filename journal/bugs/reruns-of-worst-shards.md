# Running the worst shards again biases the estimate

**Found by** an independent tester (a model). Open.

**Symptom.** Of 20 shards of 20 pass/fail tests, the five worst ran again. The estimate was too high by 0.011 to 0.025, about half a standard error.
The lower bound exceeded the pass rate in up to 4.0% of 600 or 1,000 runs, and every design covered at least 95%. With 60 shards, or ten reruns, it
did so in under 1%.

**Cause.** A rerun regresses to the mean, and counts like the first run. The two records have the same tests and no order.

**Failed attempt.** If the worst shards ran again, each has a record at or below every shard that did not. For m random shards of n, that is rare: the likelihood ratio
is C(n, m) times the product of each shard's share of such records, less an allowance for ties. Above e³, about 20, the estimate uses only those records. Each is equally likely
to be the first, so their mean has no bias, unlike the lower one. The interval also covers the mean of all records. The same holds for the highest shards.

The estimate less the mean of the first runs, in 300 trials of pass/fail tests:

| Shards, reruns, tests in a shard | Worst shards, before | Now | With any ratio above 1 | Random shards, now | Their width before | Now |
|---|--:|--:|--:|--:|--:|--:|
| 20, 5, 20 | 0.017 | 0.000 | −0.001 | 0.000 | 0.139 | 0.139 |
| 20, 10, 20 | 0.022 | −0.004 | −0.004 | −0.001 | 0.142 | 0.142 |
| 20, 2, 20 | 0.009 | 0.002 | 0.000 | 0.000 | 0.135 | 0.136 |
| 12, 3, 30 | 0.015 | 0.003 | −0.001 | 0.000 | 0.153 | 0.155 |
| 20, 1, 20 | 0.005 | 0.005 | 0.000 | 0.000 | 0.134 | 0.134 |
| 8, 2, 50 | 0.013 | 0.013 | −0.001 | −0.001 | 0.167 | 0.167 |
| 40, 10, 5 | 0.025 | 0.025 | 0.009 | 0.000 | 0.238 | 0.238 |

**Cost.** Random reruns warn `unequal_repeats` up to 3 points more often. Five shards of 20 that are repeated because they are harder by design lower the estimate by 0.005,
in an interval of 0.25. Shards that ran again after errors are the worst ones once their `null` scores are filled with failures, so a gate reads only their first runs there:
with 80% of three shards of 20 missing, its interval grows from 0.26 to 0.31.

## Few or short shards

The last three rows keep their bias, and cover 94% or more. The fourth column is a failed attempt, which also accepted a single rerun and reruns that may have merged. With it, two random reruns
of eight warn in 24% of runs, not 1%, and one of 20 in 29%, not 10%. And one worker's equal reruns merge, so only its shards with differing outcomes have two records:
speculative reruns of one-test shards then moved an estimate from 0.79 to 0.74. Lists of repeats give the order.

## Why the rule was removed

The likelihood ratio assumes that shards are alike. An independent tester (a model) gave smaller or harder shards more seeds by design, and the rule then kept only
their lowest or highest seeds. From 150 trials, for the slice of the repeated shards:

| Repeated shards, seeds | Runs whose estimate moves | Largest move | Bias | Width without the rule | With it |
|---|--:|--:|--:|--:|--:|
| 6 small of 26, 8 | 56% | 0.20 | −0.009 | 0.11 | 0.21 |
| 6 small of 26, 2 | 4% | 0.11 | 0.000 | 0.21 | 0.22 |
| 2 hard of 12, 8 | 55% | 0.06 | −0.011 | 0.16 | 0.37 |
| 20 easy of 40, 8 | 72% | 0.10 | 0.041 | 0.75 | 0.75 |
| 5 hard of 20, 2 | 43% | 0.11 | −0.021 | 0.43 | 0.43 |

The fourth row biased the whole run by 0.021, more than the bug does. Limiting the rule to shards with two records left the second and last rows as they are.
And a copy of one score turned the rule off, which moved the estimate by 0.017 and narrowed 72% of intervals by over 5%, against 3% without the rule.

**Test.** `test_reruns_of_the_worst_shards_do_not_bias_the_estimate` in `tests/known_issues/test_score_model_limits.py`, and `tests/pooling/scores/test_shard_reruns.py` for seeds by design.
