# An early stop decided on another metric than the sealed run

Found by an independent tester (a model).

**Symptom.** Trials reported `compiled` first and `score` later. The open run passed on the first, and the sealed run
failed on the second.

**Cause.** The default metric is `score`, or else the only one so far.

**Fix.** An early decision on another metric than `score` needs that metric to be chosen or declared, or a sealed run
on the other side.

**Cost.** Runs with one metric of another name need `--metric` to stop early.

**Test.** `tests/gates/test_open_runs.py`.
