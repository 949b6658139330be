# A gate ignores a filled run's `informative_branch_size`

**Found by** an independent tester (a model).

**How it showed.** In 3 of 1,577 random designs, a gate named a winner although the filled run would be refused for that
warning. All three filled bounds were on the winner's side.

**Cause.** Missing workers are added to few branches, with extreme scores, so the fill itself makes size predict score.

**Fix.** None; the bug is open.

**Rejected.** Refusing when a filled run warns. An independent tester (a model) measured that it refuses 10 of 10 sound
runs with 5% of the workers missing at random, and none with 1%.

**Cost.** None.

**Test.** The expected failure in `tests/known_issues/`.
