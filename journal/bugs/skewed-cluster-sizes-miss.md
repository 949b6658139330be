# Very uneven clusters missed however many there were

**Found by** the calibration of clusters whose size predicts their score.

**Symptom.** With log-normal sizes of shape 2, the lower bound of 25 or 60 clusters missed in over 20% of runs.

**Cause.** The factor of the size trend was fitted for a shape of 1. With more skewed sizes, the unseen clusters lie farther beyond the sample's largest.

**Fix.** From 18 clusters on, the trend grows up to fourfold with the spread of the log sizes. Those designs miss in 4.6% and 0.6%.

**Cost.** Runs of 50 clusters with a shape of 1.7 are 1.29 times as wide, and those with a shape of 1 at most 1.04 times.

**Open.** About a dozen such clusters, and populations with a few large clusters among even ones. [The journal](../cluster-size-trend.md#more-skewed-sizes) has the attempts.

**Test.** `test_bound_allows_for_the_values_that_a_sample_often_lacks` in `tests/pooling/numerics/test_margins.py`.
