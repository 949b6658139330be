# Observation IDs counted as attempts

Found by an independent tester (a model), in a change that no release had.

**Symptom.** Comparisons of complete runs of flat lists were refused if 5% of the workers were re-executed.

**Cause.** A re-execution has new observation IDs, so it counted as a trial on other tests, and the side with fewer
re-executions lacked those.

**Fix.** If most workers have one record, a lack must also show in the samples of the largest record of each. Means
with fewer than 1.25 samples for each test case have no repeats to lack.

**Cost.** The survey of a run has one more field. A side with more re-executions than the other can still hide as many
omitted samples.

**Test.** `tests/gates/test_worker_designs.py`.
