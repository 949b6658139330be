# A slice named a winner because the runs' tags differed

**Found by** an independent tester (a model).

**Symptom.** Two equal models had a `status` column. The slice `status=error` was listed as +0.493 and `a_higher`, although both
runs score 0 there, and its gate is inconclusive.

**Cause.** A listed slice gave each test the smaller of the two runs' values, so it held the tests that either run had failed.
`where` uses each run's own value.

**Fix.** If the runs disagree on a slice's tests, it has those that `where` selects in both, and is inconclusive unless the gate
has `--allow-different-tests`. A tag that only one run has still applies to both, unless it is
[named like an outcome](outcome-tag-becomes-clusters.md).

**Cost.** One more round in a comparison with slices. One retagged test makes its two slices inconclusive.

**Rejected.** Listing no slice of such a tag: one retagged test would hide a regression in every other slice.

**Open.** Outcomes under another name that only one run has. Their records equal those of a property that only one run declares.
Take equal models, and tag the tests that B failed. Then take a fixed set of tests of that size that B always fails and A passes at its usual rate, while B passes
all others. Both give the same distribution of records, and only in the second is A truly higher on the slice. A rule names that winner equally often in both.

**Test.** `tests/pooling/scores/test_outcome_tags.py`; `tests/known_issues/test_ambiguous_slices_and_tags.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The test shows a false winner, and the argument holds. It rules out only telling the two cases apart. Calling every slice of a one-run
tag inconclusive would fix the bug, and would hide real regressions against untagged baselines. That was not tried.
