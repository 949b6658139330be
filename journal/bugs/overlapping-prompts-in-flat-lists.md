# Means: flat lists hid prompts that do not divide the workers

**Found by** an independent tester (a model). 0.5.0 has the bug too.

**Symptom.** 192 workers drew 100 of 300 tests, and sent flat lists. If each had three of six prompts, each bound missed in 9% of runs. If 70% had one of two prompts, each missed in 5%. By kind, none did.

**Cause.** There were three.

- A set's variance was measured from residuals, and the mean already contains its effect times its weight. For a prompt of half of the workers, that gave a quarter of its variance.
- Disjoint prompts were a factor only if they covered 90% of the workers.
- A few prompts with weak effects are not significant among hundreds of tests, although they can double the variance.

**Fix.** Each significant set is corrected for its weight. Large disjoint sets are a factor whatever they cover. If the lists have more shared IDs than samples, the sets that deviate most are taken for the prompts.

**What failed.**

| Attempt | Result |
|---|---|
| Correcting every set for its weight, up to 0.75, and nothing else | Two optional prompts missed in 3.0% and 6.7% of 300 runs, and four of five prompts in 5.7% and 2.7% |
| Counting only shared IDs toward the spare ones | With 20 private tests and weak prompts, the bounds missed in 9% and 12% of 300 runs |

**Cost.** Flat lists with overlapping prompts that have no effect are 1.2 times as wide as before (0.233 to 0.279). Four sound designs without such prompts kept their width to within 1%.

**What remains.** A list of 80 sampled tests, 20 private tests, three prompts and five observations has 83 shared IDs and 25 private ones. So has a list of 83 sampled tests, 17 private ones and eight
observations. If the prompts' effects are too weak to be significant beside the workers' effects, the records are nearly the same, and the first design misses.

**Tests.** `tests/pooling/means/test_hidden_settings.py`, and `python -m calibration.shared_tests 'overlapping|optional'`.
