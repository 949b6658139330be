# Different records had one fingerprint of their scores

**Found by** an independent tester (a model).

**Symptom.** With the metrics `resolved` and `unresolved`, carried passes went undetected: 13 of 30 intervals covered. With `null` scores on different tests,
renaming the tests changed a width from 0.65 to 1.00.

**Cause.** A record's fingerprint was the plain sum over its metrics, so complementary ones cancelled. And a score's weight in it followed its index among
the present scores, so records with gaps at different tests could look like clones.

**Fix.** Each metric of a record has its own weight, and a test keeps its weight whichever other tests lack a score. Fingerprints are not stored.

**Test.** `tests/pooling/undeclared/test_copy_hypotheses.py`.
