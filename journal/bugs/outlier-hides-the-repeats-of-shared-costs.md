# Means: an outlier among shared costs hid their repeats

**Found by** an independent tester (a model). 0.5.0 does not allow for repeats at all.

**Symptom.** 16 workers shared 54 of 60 log-normal costs, and repeated each ten times. The lower bound missed in 5.5% of runs, and in 0.05% without repeats.

**Cause.** The workers' spread [limits the factor for repeats](repeats-within-a-mean-add-precision.md), but shows only their private tests. An outlier among the shared tests raises every
reported variance, so the spread looked like that of independent repeats. That is the run whose estimate is too high.

**Fix.** An outlier that moves one worker's estimate by d raises its true variance by d². So the third moment of the estimates, over their covariance with the reported variances, is the factor,
whatever the shared tests are. It counts if the skewness is significant. A very large outlier can cancel that covariance, but then the spread is too small even for independent repeats, which also raises the factor.
The small-sample term of the tail now counts tests, and not their repeats.

| Workers x (shared + private), repeats | Lower / upper misses before (1,500 runs, new seed) | After | Width before | After |
|---|--:|--:|--:|--:|
| 16 x (54 + 6), 10 | 6.1% / 0.9% | 1.0% / 0.2% | 4.91 | 6.25 |
| 16 x (59 + 1), 10 | 8.7% / 7.5% | 0.8% / 3.8% | 2.87 | 4.38 |
| 128 x (36 + 4), 25 | 4.8% / 0.1% | 0.1% / 0.1% | 7.63 | 9.93 |
| 5 x (54 + 6), 30 | 4.5% / 3.0% | 2.3% / 1.5% | 4.53 | 5.72 |
| *Sound:* normal, 8 and 32 x (36 + 4), 10 | | | 1.01, 0.729 | 1.23, 0.735 |
| *Sound:* shape 1, the same | | | 5.82, 4.54 | 7.73, 5.20 |

The 3.8% has a standard error of 0.5. One mean of 50 such costs misses in about 3%.

**What failed.**

- Multiplying the spread by up to 4, by the squared correlation of estimates and variances: 6.4% of misses remained with 59 shared tests, and sound costs were twice as wide.
- Counting a skewness from a z score of 1.5 or 2. The factor of normal scores is then noise, and an existing test of their width failed, at a z score of 2.5. The threshold is now 3.

**Cost.** The sound rows, whose precisions allow for repeats that `sample_count` counts. With the number of tests as `sample_count`, nothing changes.

**Tests.** `tests/pooling/means/test_repeated_tests.py`, and `python -m calibration.shared_costs`.
