# A plan took the noise of attempts for correlated

**Found by** an independent tester (a model).

**Symptom.** From a pilot with one attempt a test, runs planned for a power of 80% had 21%.

**Cause.** Without pass/fail repeats, the whole variance was multiplied by 1 − correlation.

**Fix.** One attempt cannot show how much is noise, so the plan assumes all of it. `noise_share` declares less.

**Cost.** Without `noise_share=0`, the plan of a deterministic evaluation has about twice the tests at the default correlation.

**Test.** `tests/cli/commands/test_gate_options.py`.
