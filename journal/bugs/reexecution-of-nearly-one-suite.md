# Means: a re-execution of nearly the whole suite was a further worker

**Found by** an independent tester (a model).

**Symptom.** 24 workers each omitted one test of a suite, and the better half ran again under new worker IDs. The lower bound missed in 20% of runs.

**Cause.** Such sets are [no shards](sampled-shard-counts-several-times.md), because separate workers can have them by chance.

**Fix.** Workers with equal sets by chance differ as much as any others, and executions of one worker do not. If equal sets agree at the 5% level, a further hypothesis gives each set one weight and one effect.
The test reads scores, so it only widens the interval, and the estimate keeps its bias.

| Design (300 runs) | Lower misses before | After | Width before | After |
|---|--:|--:|--:|--:|
| The symptom's, with 200 tests | 20.3% | 2.7% | 0.511 | 0.648 |
| 64 workers in 8 forks, 30% again | 9.0% | 1.3% | 0.456 | 0.554 |
| Flat lists, with noisy executions | 8.0% | 3.7% | 0.412 | 0.466 |
| Random omissions, which leave a quarter of the workers complete | 14.0% | 5.0% | 0.370 | 0.443 |

**Cost.** Six sound designs with omissions keep their width to within 1.3%. A run takes one more fit if it has such sets.

**Open.** Over √units workers with one set, such as the whole suite, stay separate: 24 workers and 12 re-executions have the records of 36 workers of which some agree. Pairing close estimates was not tried, because
discrete scores and many workers give such pairs by chance.

**Tests.** `tests/pooling/means/test_partial_suites.py`, and `tests/known_issues/test_undeclared_means.py` for what is open.
