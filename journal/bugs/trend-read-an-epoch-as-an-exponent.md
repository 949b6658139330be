# A trend read an epoch as an exponent

Found by an independent tester (a model), in a change that no release had.

**Symptom.** `s2e1` sorted before `s1e9`, so `trend --check` took a fall for a rise.

**Cause.** An `e` between digits was always an exponent.

**Fix.** If the number follows a letter, and the two readings give different orders, the steps are refused.

**Cost.** `step5e2` beside `step1e3` is refused too, and needs a separator.

**Test.** `tests/analysis/test_step_order.py`.
