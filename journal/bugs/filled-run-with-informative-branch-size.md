# A gate ignores a filled run's `informative_branch_size`

**Found by** an independent tester (a model).

**How it showed.** In 3 of 1,577 random designs, a gate named a winner although the filled run would be refused for that
warning. All three filled bounds were on the winner's side.

**Cause.** Missing workers are added to few branches, with extreme scores, so the fill itself makes size predict score.

**Fix.** None; the bug is open.

**Rejected.** Refusing when a filled run warns. An independent tester (a model) measured that it refuses 10 of 10 sound
runs with 5% of the workers missing at random, and none with 1%.

No narrower rule exists. Ten forks of ten reported workers, with 40 missing, are the same records whether those 40 are spread evenly or
belong to four forks. The first is every early look at an evenly forked run.

**Harm.** None was measured. Of ten forks with effects of σ = 0.06, the best three got 6, 15 or 45 further workers, which were all
missing. In 180 trials the complete run had the warning 18 times. The gate's interval always contained the true score and the
complete run's interval.

**Cost.** None.

**Test.** The expected failure in `tests/known_issues/`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The argument holds. The test shows the missing refusal and no wrong decision: its gate's interval is 0 to 1.
