# Observations beside repeats counted as attempts

**Found by** an independent tester (a model), in a change that no release had.

**Symptom.** Means of 50 tests had 151 to 156 samples: three repeats and a few observations. A comparison of two complete runs was widened, or refused without a range.

**Cause.** The largest number of samples for each test was rounded up, so every record lacked nearly all of a fourth repeat.

**Fix.** Samples that a record lists as observations are no attempts, if the rest are equal, whole repeats in all records. Nor are unlisted samples, if every record exceeds one whole number of repeats by
under a quarter, and the counts vary too little for omissions at the 1% level. Omitting 47 of 200 attempts at random has a standard deviation of 6.

**Cost.** If all workers omit nearly the same number of attempts, and that is just under one whole repeat, the gate takes the run for one with fewer repeats. It already did so for exactly one repeat.

**Tests.** `tests/gates/test_worker_designs.py`.
