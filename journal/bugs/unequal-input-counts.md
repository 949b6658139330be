# Tests with unequal numbers of prompts widened the interval

**Found by** an independent tester (a model), before the release of the change that caused it.

**Symptom.** Tests had one to three prompts of their own. Two shards of scores had a width of 0.392, against 0.114 without the
prompts. Workers that skipped a tenth of the tests had 0.427 against 0.117, and as means 0.885 against 0.144.

**Cause.** Each holder set with more IDs than the median ratio allowed became a factor with about one degree of freedom.

**Fix.** `input_sets.py` reads an excess as a setting only if no set has more than three IDs too many, or one for four tests.
Otherwise the sets are ambiguous, and count if they divide the records and their means differ. The widths are 0.114, 0.117 and 0.144.

**Cost.** One more round for such runs. A weak setting whose holders are exactly a shard's can go unnoticed there;
[a later fix](scores-minor-prompts.md) counts the prompts of shards again.

**Rejected.** Dropping all ambiguous sets, which would also hide a strong effect of each shard's system prompt.

**Test.** `tests/pooling/structure/test_input_sets.py`.

**A regression of this fix.** An independent tester (a model) ran four five-shot shards beside two zero-shot ones. The shards' prompts
were ambiguous and held less than 90% of the records, so even strong effects were dropped: coverage fell to 23-62%. That condition is
gone, except for the observations of means, and the test of heterogeneity stays.
The test is `tests/pooling/design/test_context_factors.py`.
