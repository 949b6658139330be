# A ranking's link contradicted it

**Found by** an independent tester (a model), in Chromium.

**Symptom.** Two runs were tied for best, and their comparison said "B is higher".

**Cause.** The ranking allows for all pairs, and the comparison for one.

**Fix.** A comparison that a ranking or trend links to says so.

**Test.** `test_runs_that_are_tied_for_best_do_not_differ_behind_their_link`.
