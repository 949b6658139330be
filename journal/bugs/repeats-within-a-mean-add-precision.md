# Means: the repeats of a test counted as further tests

**Found by** an independent tester (a model). 0.5.0 has the bug too.

**Symptom.** 32 workers shared 36 of 40 tests, attempted each ten times, and gave all 400 scores to `Record.from_scores`. Each bound missed in about a fifth of the runs.

**Cause.** The precision of 400 samples was taken at its word, so each test had the precision of ten.

**Fix.** A mean with more samples than tests may have up to the variance of one sample for each test. The spread of the workers limits that where they differ in their tests. The bounds
allow for one unseen test, and not for one unseen sample. A precision that no samples in the range could have stays as reported.

| Design, with 32 workers unless stated | Worse bound before (150 runs) | After (500 runs) | Width before | After |
|---|--:|--:|--:|--:|
| The symptom's | 25.3% | 0.6% | 0.096 | 0.307 |
| The same as flat lists, with an observation for each sample | 23.3% | 0.2% | 0.100 | 0.339 |
| A single record | 24.7% | 1.0% | 0.100 | 0.323 |
| Gaussian scores, three repeats | 14.7% | 2.0% | 0.344 | 0.602 |
| Gaussian scores, half of the tests shared, 64 workers | 17.3% | 1.6% | 0.235 | 0.459 |
| *Sound:* disjoint tests, four repeats | 2.7% | 1.6% | 0.069 | 0.079 |
| *Sound:* pass rates with the precision of their tests (200 runs) | 2.0% | 2.5% | 0.246 | 0.246 |
| *Sound:* Gaussian scores with that precision, four repeats | 3.3% | 0.8% | 0.620 | 0.726 |
| *Sound:* the same with worker effects | 2.0% | 0.0% | 0.595 | 1.21 |

**Cost.** The last two rows. Their records are also those of tests that vary twice as much, with the precision of the samples. With the number of tests as `sample_count`, they have the earlier width.
A diluted flat list whose shared IDs are at most half of its samples may have such repeats too. With half of the tests shared it is twice as wide as by kind, where it was 1.4 times.
The disagreement of such means is measured against the larger variances. A fit takes up to six more rounds.

**What failed.** Limiting a test's variance by the range, without recognizing a precision that already allows for repeats, took the sound pass rates from 0.246 to 0.446.
Counting only a list's own IDs left flat lists with observations narrower than the same IDs by kind.
Counting all of a list's shared IDs as tests missed in 5.6% and 4.8% of 1,000 runs of a random design with few-shot examples. With the IDs that all workers hold, it misses in 1.3% and 1.2%.

**What remains.** A flat list of 100 tests with two repeats each and 100 observations has one ID for each sample. So has a list of 200 tests, and the records of the two designs can be equal.
The same holds for any multiple: a random design with 252 IDs and 500 samples, which were five repeats of 100 tests, missed in 13% and 11% of 400 runs.

**Changed tests.** `build_rates` in `test_score_model.py` lists 50 IDs, because 10 IDs for 50 samples are repeats. A flat list in `test_setting_factors.py` has 0.277 for 0.196, which is the cost above.

**Tests.** `tests/pooling/means/test_repeated_tests.py`, and `python -m calibration.shared_tests sample_precisions`.
