# A comparison used the weights that sort first

**Found by** an independent tester (a model).

**How it showed.** The candidate gave critical tests the weight 5, and the older baseline 1. The gate passed on 0.039 to 0.082, and the candidate's weights give -0.043.

**Cause.** Tag conflicts were counted within each run, and not between them.

**Fix.** A comparison counts the common tests on whose `weight_by`, `stratify_by` or `cluster_by` tag the sides disagree, and a gate refuses without `--allow-tag-conflicts`.
Weights are compared as numbers. The tags of `where` are not counted: a test that only one side has in the slice is already missing from the other.

**Cost.** One more round in comparisons with those options, and a new field.

**Test.** `tests/gates/test_refusals.py`.
