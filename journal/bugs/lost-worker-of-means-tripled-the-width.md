# One lost worker tripled the width of a gate on means

Found by an independent tester (a model), in a change that no release had.

**Symptom.** With a roster and one base model in all records, one lost worker of 32 moved the lower bound from 0.66 to
0.35.

**Cause.** The placeholder lacked the ID of the model, so its imputed score counted as the effect of that ID.

**Fix.** An ID that all reported records hold is no factor in a fit with placeholders.

**Cost.** None.

**Test.** `tests/gates/test_worker_designs.py`.
