# Means: a few omitted tests made the interval thousands of times as wide

**Found by** an independent tester (a model). 0.5.0 has a milder form.

**Symptom.** 128 workers ran one suite, and each lacked 1% of the tests at random. Five of 12 runs had widths from 1,040 to 7,590, where 0.34 is right.

**Cause.** The effect of shared samples leaves out the IDs that all units hold. Their number was bounded by the smallest overlap of two units, which is nearly the whole suite, although few tests
were common to all. The remainder was no correlation matrix, so a divisor was negative, and was raised to 1e-9.

**Fix.** If that bound exceeds the exact count, each unit's IDs are projected off those that three quarters of the units hold. What remains is a correlation matrix. A divisor that no cluster can have is
replaced by that of the average unit. The 12 runs now have widths from 0.295 to 0.355.

**Cost.** One more round if the units differ in size.

**What remains.** If two to four workers have the whole suite, the others may be their partial copies. With 32 workers and 1% of omissions, that made seven of 12 runs 1.5 to 4.4 times as wide. `trial` rules out copies.

**Test.** `test_random_omissions_keep_the_width` in `tests/pooling/means/test_partial_suites.py`.
