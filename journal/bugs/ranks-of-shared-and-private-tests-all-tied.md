# Runs with shared and private tests all tied in a ranking

Found by an independent tester (a model), in a change that no release had.

**Symptom.** Runs at 0.8, 0.6 and 0.4 tied if each lacked another one of 1,380 tests.

**Cause.** The ranking passed the size of the suite to its gates, which then expected every worker on every private
test.

**Fix.** A comparison expects no further workers on private tests if both sides have that design, with mostly equal
workers. A first attempt applied this to `check` too, and passed workers that all omit the same failures.

**Cost.** Two sides that omit failures in that same pattern lack nothing.

**Test.** `tests/gates/test_worker_designs.py`.
