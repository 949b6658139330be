# Flat means that omitted failures won a comparison

**Found by** an independent tester (a model).

**Symptom.** Two equal models ran ten shards of 50 tests, and reported means with flat lists of all 50 IDs. One left 40% of its failures out of
the mean and of `sample_count`. It passed `compare --at-least 0` in 89 of 100 trials.

**Cause.** [The earlier fix](means-with-unscored-tests.md) needs evidence by kind, because further IDs of a flat list may be observations. The other side's
samples were not consulted.

**Fix.** A comparison refuses means with more IDs than samples if the other side has as many workers, an equally long shortest list, more samples, and
[fewer further IDs](flat-means-of-unequal-size-refused.md).

**Cost.** Such sides need `--expected-worker-tests` or `--allow-different-tests`.

**Limit.** `check`, and sides of unequal design, still need `--expected-worker-tests` to see these omissions.

**Test.** `tests/cli/commands/test_gate_bounds.py`.
