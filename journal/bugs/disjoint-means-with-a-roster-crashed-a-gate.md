# Means without a common test crashed a gate under a roster

**Found by** an independent tester (a model).

**Symptom.** `compare --allow-different-tests` divided by zero.

**Cause.** A side's number of tests was that of the common ones plus those that the other side omits. A roster that plans them makes both 0.

**Fix.** Without a common test, a side counts all of its own.

**Test.** `test_means_without_a_common_test_are_compared_under_a_roster`.
