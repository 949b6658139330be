# Fork effects were taken for carried scores

**Found by** an independent tester (a model).

**Symptom.** Six or eight forks repeated the same shards, with effects as large as the noise. 26% to 53% of the runs warned `unequal_repeats`, at
three times the width. No release had this.

**Cause.** Each shard added its evidence, although the same weak fork was the reference in all.

**Fix.** A fork is no successor of another if it loses one of its good scores in any shard, or unless most references have a successor. In 300 trials,
0% to 2% warn. The first condition alone left 10% to 11%.

**Cost.** Of six designs that carry passes over within or between forks, none lost coverage in 50 trials. One has 80% before and after: eight seeds
with effects, and a fork for each attempt.

**Test.** `tests/pooling/test_ambiguous_designs.py`.
