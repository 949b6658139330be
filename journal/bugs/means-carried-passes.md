# Means: workers that carried their passes over undercovered

**Found by** an independent tester (a model).

**Symptom.** Every worker retried its failures and sent its mean again. Coverage was 0% to 9%.

**Cause.** Retries were found by comparing workers with unequal numbers of attempts, and all had the same.

**Fix.** The interval covers each worker's lowest and highest record on the same tests, fully if such records have a fifth of the weight. Three designs
cover 96% to 98% of 300 trials. Up to a tenth, as with speculative re-execution, only the comparison applies.

**Cost.** Independent reruns under one worker ID give the same records, and pay the same width. Lists of repeats avoid it.

**Test.** `tests/pooling/test_ambiguous_designs.py`.
