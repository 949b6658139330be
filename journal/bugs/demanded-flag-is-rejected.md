# The command rejected the flags that it demanded for an export

**Found by** an independent tester (a model).

**How it showed.** With a stratum `<=100`, neither `--stratum-weights '<=100=1.0'` nor the JSON form was accepted.

**Cause.** Assignments were split at their first equals sign, and JSON was first turned into assignments.

**Fix.** They are split at the last one, and JSON keeps its keys. A mapping with an ambiguous name is printed as JSON.

**Cost.** None.

**Test.** `test_random_options_survive_flags_a_query_and_a_policy`.
