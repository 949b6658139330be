# The verdict of a metric or slice ignored informative branch sizes

**Found by** an independent tester (a model).

**How it showed.** `metrics["safe"].verdict` named a run, and `compare --metric safe --at-least 0` refused.

**Cause.** These verdicts reused the warnings of the headline.

**Fix.** Each run is fitted on each metric and slice whose interval excludes 0, and the warning is computed from that fit.

**Cost.** One more fit of each run for each such metric, and one for the slices.

**Test.** The last test in `tests/cli/commands/test_gate_bounds.py`.
