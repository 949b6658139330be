# A repeat that another execution reported also counts as omitted

**Found by** the fault test's checker, whose count of missing scores differed from the result's.

**Symptom.** One execution of a worker reports one score for each of 60 tests, and another reports a score and a null.
`missing_scores.count` was 90 for 60. With two scores in the second execution it was 30 for 0, and a gate widened for those.

**Cause.** Every list is completed to the run's longest. The omitted repeat took the weight of the list's first attempt, one half, although
the other execution already filled that slot whole. The limit by the largest number of slots hid this unless another test had more.

**Fix.** A test lacks at most the slots that its trials would have with complete lists, less those that it has.

**A wrong guess.** The checker had been changed to weigh every list equally. That disagrees with the rule that ties are averaged
in each slot, so it counts nulls by slot again, as in 0.5.0. Both counts agree on 2,000 random runs with many re-executions and nulls.

**Cost.** One more integer for each test of a run with unequal lists.

**Test.** `test_repeat_that_another_execution_has_is_not_also_omitted`.
