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

**Test.** `tests/pooling/scores/test_outcome_tags.py`.

## A tag that only one run has

**Symptom.** Outcomes under another name, such as `mistakes`, gave equal models a winning slice in 100 of 100 trials.

**Cause.** Their records equal those of a property that only one run declares.
Take equal models, and tag the tests that B failed. Then take a fixed set of tests of that size that B always fails and A passes at its usual rate, while B passes
all others. Both give the same distribution of records, and only in the second is A truly higher on the slice. A rule names that winner equally often in both.

**Fix.** As an independent reviewer (a model) suggested, such a slice has `has_tag_conflicts`, and so is inconclusive. None of the 100 trials names a winner.
The slice keeps its difference and interval, and `compare` shows every slice whose interval excludes 0.

**Cost.** A true drop of 0.3 on 150 tests, against an untagged baseline, had a verdict in 100 of 100 trials, and now has none. Its interval still excludes 0
in all of them. Tags in both runs, or `--allow-different-tests`, restore the verdict.

**Test.** `test_outcome_tag_of_one_run_gives_equal_models_no_winning_slice`; `tests/cli/commands/test_gate_options.py`.
`test_slices_use_either_runs_tags_and_hold_simultaneously` required the old verdict, and now requires it of two tagged runs.

**A regression.** An independent tester (a model) found that the command then called a slice of -1.00 to -0.94 "no significant difference". It now prints "inconclusive" if the interval
excludes zero (`tests/cli/commands/test_gate_options.py`).
