# Shared seed names made private tests lack trials

Found by an independent tester (a model), in a change that no release had.

**Symptom.** A complete run whose workers had shared and private tests, and each one of four seeds as `trial`, "lacked
6,000 attempts".

**Cause.** Tests were taken to be drawn by design only if each worker had a trial name of its own.

**Fix.** They also are if each worker has one trial, and some tests are common to all workers. Shards have no such
tests, so their lost trials still count.

**Cost.** Without `--expected-tests`, such a run shows no omitted attempts, as with trial names of its own.

**Test.** `tests/gates/test_worker_designs.py`.
