# Rows that were appended twice counted as further attempts

**Found by** an independent tester (a model).

**Symptom.** In a table without an attempt column, appending all rows again changed pass@2 from 0.740 to 0.653.

**Cause.** Only equal attempt numbers showed that a row is a copy.

**Fix.** A worker's rows are refused if every test repeats its scores in order, and 20 tests have varying scores. Each of those
repeats by chance with a probability of at most a half.

An independent tester (a model) then found that 50 workers of 20 tests were each too small for the check. It now also applies to all workers together.

A copy that lacked one row, and rows that were doubled in place, still took pass@2 from 0.780 to 0.699 and 0.694. Both are now refused:
the last copy may be partial if 20 varying tests have it whole. With less of it, the chance of a match is no longer at most a half.

**Limit.** One attempt that was appended twice has the rows of a deterministic model's two attempts, so both are accepted. The estimate
is right, and pass@2 equals it.

**Rejected.** Counting any repeated block once: a small table that repeats by chance would lower the repeats that count in its whole run.

**Test.** `tests/importers/test_appended_rows.py`; `tests/known_issues/test_undetected_imports.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The test shows the limit for single attempts, and the argument holds. No test shows copies of several attempts at under 20 varying
tests.
