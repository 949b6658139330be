# Means: sampled tests and few-shot examples hid the prompts

**Found by** an independent tester (a model).

**Symptom.** 500 workers drew 200 of 1,500 tests, used one of 12 prompts, and sent flat lists. A true score of 0 passed in 13 of 48 runs, against 1 by kind. At 40,000 workers
the width was 0.54 of that by kind. A prompt of 92% of the workers had no term. By kind, 16 of 24 few-shot examples displaced two system prompts: the margin was 0.58 for 5.1.

**Cause.** The search for factors read the largest sets of holders up to fixed limits, and extended each greedily. Tests and examples are larger sets than prompts, so they used up the limits
or blocked the extension. A search that was cut narrowed the interval.

**Fix.** If any set is in no factor, a second search reads all sets, and limits the *units* instead: a prompt's holders are disjoint in any sample. It starts from the sets of
three units, and accepts a division only if random sets would seldom form it. What no division explains is measured without a search, from the products of the holders' residuals.
That estimate must be significant only if the search was complete.

**What failed.**

| Attempt | Result |
|---|---|
| Ranking sets by their holders' deviation (rejected on paper) | Two prompts whose effects happen to agree are not found, although Student's interval for two draws needs them |
| The products alone, without a standard error added | With 40 prompts as rare as the tests, the bounds missed in 5.0% and 4.0% of 200 runs |
| The products in every incomplete search | Flat `uneven_sample_counts` with worker effects widened although its lists have no ID to spare. Those now need significance |
| Divisions and products only | A random design with a prompt of 93% of 100 workers, beside rare tests, missed in 10% on each side. A few IDs with far more holders than any other are now factors |

**Cost.** Up to five rounds and about 0.8 s of CPU time at 40,000 workers, in runs whose sets overlap irregularly. [Workers that share most tests](../shared-tests.md) has the widths.

**Tests.** `tests/pooling/means/test_hidden_settings.py`, and `python -m calibration.shared_tests '^(kind|list)'`.
