# The API, the library and the page named a winner that the gate would not

**Found by** an independent tester (a model).

**How it showed.** A run of 0.612 with its failures as `null` was "higher" than one of 0.683.

**Cause.** The gate's rule was only in the command line.

**Fix.** It is `pooling/gate_intervals.py`, and `pooling/verdicts.py` derives every verdict from it. A comparison always pools the records, so no sealed bytes decide.

**Cost.** A slice or another metric is inconclusive whenever something is missing, although a gate on it might decide.

**Test.** `test_verdict_is_the_decision_of_a_gate` in `tests/cli/commands/test_gate_bounds.py`.
