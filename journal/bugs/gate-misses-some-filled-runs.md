# A gate's interval can lack a part of the filled run's

**Found by** an independent tester (a model), in 6 of 1,058 random gates.

**Symptom.** Random runs had 2 to 16 forks, 20 to 150 tests a worker, and missing workers, nulls or omitted attempts. In 14 of 3,799, a bound of the gate lay inside that
of the run with those scores at the unfavourable end. Ten had nulls on shared tests, and missed by at most 0.01. Four had omitted attempts with half of the tests shared, and missed by 0.02 to 0.34.
None had a missing worker.

**Cause.** Not diagnosed. The records do not say which tests were omitted, and a gate tries only some of them, which may explain those cases. With only private tests, the test's design has no miss.

**Open.** No fix was tried.

**Test.** `tests/known_issues/test_inexact_fills.py`, for omitted attempts.
