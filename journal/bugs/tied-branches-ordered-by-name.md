# Scores: names ordered the branches that may be copies

**Found by** an independent tester (a model).

**Symptom.** Five all-pass workers on overlapping tests had the lower bound 0.147 or 0.238, depending on their names.

**Cause.** Branches were ordered by size and by a fingerprint of their scores, which omits the tests. Ties went by record ID.

**Fix.** A hash of the test IDs breaks them, at the cost of one more column for each record.

**Test.** `tests/pooling/test_name_independence.py`.
