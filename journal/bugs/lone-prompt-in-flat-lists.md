# Means: unequal flat lists hid the prompt of one worker

**Found by** an independent tester (a model).

**Symptom.** One of 40 workers had another system prompt, and tests had one to three prompt IDs. Coverage was 18%.

**Cause.** That worker had to have the most private IDs.

**Fix.** If their number varies, any private ID beyond the sample count may be a setting. 97% of 300 trials cover.

**Cost.** In such lists, a worker that only lacks a common ID gives the width of one degree of freedom. Evidence with kinds avoids that.

**Test.** `tests/pooling/test_ambiguous_designs.py`.
