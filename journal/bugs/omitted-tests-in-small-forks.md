# A gate passed a run whose smallest fork omitted its failures

**Found by** an independent tester (a model).

**How it showed.** Six forks of 10 workers and one of 1 passed `compare --at-least 0` without 17 failed private tests, and not with them. The lower bound was too high in 434 of 4,438 such designs.

**Cause.** A fork's size counted shared tests in full, and `--expected-tests` had no margin for effects.

**Fix.** Fork sizes are weights in the estimate, and a result with forks has `fork_layout`. That alone left 61 of 814 comparisons short, mostly with one dominant fork, whose workers are the branches. The layout now uses the top fork there, and the margin covers equal weights for forks. In 2,369 new designs, 1 comparison and 8 checks are short, all at a pass rate of 0.99. One of the new margins also widens the gates of means, which were not measured again.

**Cost.** Gates on forked runs with omitted tests are much wider: in the example, the check's lower bound is 0.20, where the filled run has 0.78. A result gains up to 39 numbers.

**Test.** `tests/cli/commands/test_gate_bounds.py`. [Pooling the filled runs](fitted-gate-margins.md) closed the remaining cases.
