# Parsing records with several metrics

**Problem.** Parsing and hashing a record of 200 tests took 28 us with one score for each, and 94 us with three metrics and a tag (one core of a busy Intel Xeon VM).
Each of its 800 metric and tag names was copied to the workspace and then compared with the known names, and each number took the general path through two calls.

**Change.** The name that follows the previous one is compared in place. Its end is then known before the comparison, so the CPU reads ahead. A number of up to 15 characters
without a sign or exponent is read in one inlined loop. Record IDs do not change.

**Gain.** With both versions running at once on one core, the medians of two trials fell from 100 and 95 us to 79 and 74 us. Records with one metric are unchanged. The two parts were not timed separately.

**Not built.** A dictionary of the run's tests, which would also save the sort of the keys and the coding of the batch, but must be durable before the first record.
