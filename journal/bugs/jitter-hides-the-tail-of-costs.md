# Means: a slight jitter removed the allowance for the tail of costs

**Found by** an independent tester (a model). The [fix for signed scores](signed-scores-lose-allowances.md) caused it.

**Symptom.** 16 workers reported the mean latency of the same 50 tests, with a jitter of 0.1 on each. A gate at the true value passed 68 of 600 runs, and 18 in 0.5.0.

**Cause.** The slope of the units' variances measures the skewness of what differs between them, which here was the jitter. That slope limited the older allowance for costs.

**Fix.** The limit divides the slope by the share of the units' spread that their tests explain. Units that differ by under a quarter of their variance also get a part of the allowance of clones, in any sign and offset.

| Design (400 runs of costs and 60 of the others, on new seeds) | Worse bound before | After | Width before | After |
|---|--:|--:|--:|--:|
| The symptom's | 10.0% | 2.2% | 2.22 | 5.12 |
| Negated | 11.0% | 3.0% | 2.30 | 5.22 |
| With an offset | 11.0% | 2.2% | 2.23 | 4.52 |
| *Sound:* 200 shared normal scores, with a jitter of 0.1 deviations | | | 4.73 | **6.97** |
| *Sound:* with a noise of 0.5 | | | 5.19 | 5.60 |
| *Sound:* grades with that noise | | | 0.086 | 0.095 |
| *Sound:* 90% shared, with noise | | | 7.14 | 7.14 |
| *Sound:* 90% shared, with worker effects, around 0.7 | | | 0.441 | 0.464 |

**What failed.** Fading the allowance of clones over the whole variance made ordinary noisy grades of shared tests 1.4 times as wide.

**Cost.** The sound rows. `score_range` or per-test scores avoid it.

**Open.** Additive worker effects that are as large as a worker's standard error also hide the skewness. Costs of 90% shared tests then miss in 6.5% to 9% of 200 runs, as in 0.5.0. A [later fix](worker-effects-hide-the-tail-of-shared-costs.md) covers most of them.

**Tests.** `tests/pooling/test_score_units.py`, and `tests/known_issues/test_mean_model_limits.py` for what is open.
