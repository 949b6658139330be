# Paired means lost weak fork effects

**Found by** an independent tester (a model). 0.5.0 has the bug too.

**Symptom.** Two nearly equal models ran the same 1,000 shards in 25 forks. With a true difference of 0, 35 of 320 comparisons passed, and 28 failed.

**Cause.** Each run measured its fork effects against the noise of its tests, and often found none. The pairing then cancelled that noise.

**Fix.** Each run's residuals are regressed on the other's on the same tests, and the spread of the forks is measured in what remains. That needs neither equal shards nor equal forks.
What it adds beyond both runs' own effects lowers their covariance.

Twelve designs had 500 shards or fewer, correlations from 0.95 to 0.997, and equal, nested or crossed forks. No bound misses in over 1.7% of 300 comparisons. Before, five had a bound at 6% to 10% or
both at 4%, in 100 comparisons.

**Cost.** One more round. On five sound designs, the median width of the same 100 comparisons rose by 4% at a correlation of 0.7, and did not change in the others.

**Tests.** `tests/pooling/means/test_paired_forks.py`, and `python -m calibration.paired_means`.
