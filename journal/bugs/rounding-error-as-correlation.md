# Renaming workers moved a bound through a rounding error

**Found by** an independent tester (a model).

**How it showed.** In one of 563 random runs, renaming workers and forks moved an upper bound from 0.7731 to 0.7772.

**Cause.** Two siblings with equal means had residuals of 4e-19, whose correlation with their sizes was 1.

**Fix.** Residuals below a billionth of the largest mean count as 0.

**Cost.** None.

**Test.** `tests/pooling/test_ambiguous_designs.py`.
