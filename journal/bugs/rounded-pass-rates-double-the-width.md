# Means: rounding or percentages doubled the width of repeated pass rates

**Found by** an independent tester (a model). The [fix for repeats](repeats-within-a-mean-add-precision.md) caused it.

**Symptom.** Pass rates over four repeats had the precision of their tests. Rounded to three digits, their width was 0.264 for 0.127.

**Cause.** Only exact fractions counted as pass rates, whose precision shows that it allows for repeats.

**Fix.** Percentages count, and so do rounded rates, if other rounded means would match in at most one run of ten. The width is 0.131.

**Cost.** None. Rates with too few digits for their samples may be costs, and stay wide. So do precisions within a quarter of those of the samples, as at a rate of 0.95. The number of tests as `sample_count` avoids both.

**Test.** `tests/pooling/means/test_repeated_tests.py`.
