# `--stop-early` took the range from the early scores

**Found by** an independent tester (a model).

**How it showed.** Timeouts score -1 and report last. The gate passed 0.65, and the whole run had 0.52.

**Cause.** Scores of 0 and 1 imply a range, which the gate applied to workers that had not reported.

**Fix.** An open run's missing workers need a declared range.

**Cost.** Without `--score-range`, the gate waits until all workers have reported. A sealed run still infers the range of pass/fail scores.

**Test.** `test_early_gate_does_not_take_the_range_from_early_scores` in `tests/cli/commands/test_gate_bounds.py`.
