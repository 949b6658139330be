# Equal attempts merge, and what remained was misread

**Found by** an independent tester (a model).

**Symptom.** With 40,000 one-test workers, of which 5% ran twice, the estimate was 0.0066 too low against a margin of
0.004, and 12.5% of intervals covered. Eight attempts a worker at a pass rate of 0.2 gave 0.335, and none covered.

**Cause.** Equal records have one ID, so every test with two records had a pass and a failure. In the first run the retry
detector saw no repeated test pass all attempts, and scored them all 0. In the second, each flaky test scored 0.5.

**Fix.** A query measures how far one worker's records on the same evidence differ. If equal ones were likely, they are
one attempt for the detectors, and the interval covers the worker's lowest and highest score on each test, which bound
any number of each outcome. Both runs now cover 100% (40 and 100 trials).

**Cost.** The half-widths are 0.0115 and 0.36. The records cannot tell two attempts from a hundred, so only a list of
repeats or an observation ID for each attempt narrows them. Runs with re-executions take one more round.

**Rejected.** Keeping a worker's worst and best *record* is simpler, but bounds neither a slice nor a comparison.

**Test.** `draw_speculative_copies` and `draw_merged_attempts` in `tests/pooling/scores/test_separate_attempts.py`.
