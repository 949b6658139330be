# Appended copies of unequally many attempts were accepted again

**Found by** an independent tester (a model), in the fix for [partial copies](unnumbered-rows-appended-twice.md).

**Symptom.** A table of 300 tests that were retried until they passed had no attempt column, and its rows were appended twice. It pooled
to 0.62 (0.57 to 0.67), and the original to 0.52. Before that fix it was refused.

**Cause.** The check for partial copies replaced that for whole ones, and needs one period for all tests.

**Fix.** Both checks apply.

**Cost.** None.

**Test.** `test_appended_copies_of_unequally_many_attempts_are_refused`.
