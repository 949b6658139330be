# One speculative copy made all other shards lack an attempt

Found by an independent tester (a model), in a change that no release had.

**Symptom.** Shards ran twice without `trial`, and one a third time under another worker ID. A gate widened from 0.10
to 0.58.

**Cause.** Every test was expected from as many workers as any test had.

**Fix.** Among workers of equal sizes, the expected workers or a balanced other side give that number, and the median
test is its minimum.

**Cost.** None. Without either source, the copy still widens a `check` with `--expected-tests`.

**Test.** `tests/gates/test_worker_designs.py`.
