# Clones of most records still hid the forks

**Found by** an independent tester (a model).

**Symptom.** Means with a clone of every record in every fork covered 38%. Scores with 90% or 80% of those clones covered 71% and 74%.

**Cause.** Only scores allowed for lost forks, and only if one fork held every record.

**Fix.** Both methods group the workers by their means if over 55% of the possible clones exist. The three designs cover 98% of 300 trials.

**Cost.** Means of forks that repeat deterministic shards are now wide, as scores are: 2.2 times for ten forks of 20 shards, and more for fewer
forks. `branch_depth=1` restores the width.

**Test.** `tests/pooling/test_ambiguous_designs.py`.
