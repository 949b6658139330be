# Tied means were dropped as clones

**Found by** an independent tester (a model).

**Symptom.** 500 workers on one suite averaged 0.135 and rounded their pass rates to three decimals. The estimate was
0.359, and 1.7% of 60 intervals covered. Grades in tenths, float32 rates and one rounded record did the same.

**Cause.** Replicates with equal statistics counted once in the estimate, unless every total of their evidence set was a
multiple of 0.25. The estimate was then the mean of the distinct values.

**Fix.** If any two replicates of the run differ, every tie stays in the estimate, whatever the values are. A reading
may still drop them, and the interval now contains each reading's interval, where it only had its margins. To keep that
from widening ordinary runs, the test for chance also knows rounded and float32 estimates, and compares the ties with
those between records of different evidence, which no clone can cause. Both designs cover 100% of 60 trials.

**Cost.** Real clones among differing replicates now move the estimate, and the interval reaches back to the originals.
Nested prefixes are 1.13 times as wide as the oracle's interval, from 1.08; 22 other scenarios keep their width.

**Wrong guess.** Calling every estimate with four decimals discrete would take clones of rounded continuous means for
chance. Two values are neighbours only if they are one point, or one unit of the last decimal, apart.

**Test.** `tests/pooling/means/test_ties_and_attempts.py`.
