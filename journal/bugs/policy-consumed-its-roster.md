# A policy's first check consumed its roster

**Found by** an independent tester (a model).

**Symptom.** With an iterator as `roster`, `evaluate_policy` raised an error in its second check.

**Cause and fix.** Each check reads the roster. It is now made a list first.

**Test.** `test_roster_that_is_an_iterator_applies_to_every_check`.
