# Means: a stated deviation of 0.15 got the allowance for a tail

**Found by** an independent tester (a model). The [fix for signed scores](signed-scores-lose-allowances.md) caused it.

**Symptom.** One mean with the precision n / 0.15² had a width of 0.119, and 0.074 in 0.5.0. Three means of 99, 100 and 101 samples had 0.356, and equal ones 0.29.

**Cause.** A variance counted as stated only with one significant digit. Three units of unequal sizes have an effective number just below the required three.

**Fix.** Three digits count, unless the estimate is rounded too, because a rounded standard error may then be an estimate. An effective number of 2.5 suffices. The widths are 0.074 and 0.283.

**Cost.** An unrounded mean with a rounded, estimated deviation has only 0.5.0's allowance.

**Test.** `tests/pooling/test_score_units.py`.
