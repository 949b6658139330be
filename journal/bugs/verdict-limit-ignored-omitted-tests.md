# A node's limits for a verdict ignored omitted tests

**Found by** an independent tester (a model). No release had it.

**Symptom.** With 1,900 omitted shared tests and 5,000 workers, a comparison took 17 s and 0.5 GiB more, although it was within both limits.

**Cause.** The root estimated the filled runs from their records and missing workers. One fill gives every omitted test to every worker,
and omitted attempts were not counted either.

**Fix.** Before it builds a fill, the gate reports how many tests that fill gives to reported workers. The root adds them to both estimates.

**Rejected.** Counting omitted tests times workers in advance. Runs of shards never get that fill, and would have lost their verdict.

**Cost.** Above a limit the verdict is `inconclusive`, and its reason names `forkline compare`, as for missing workers.

**Test.** `test_omitted_shared_tests_count_against_the_limit` in `tests/reduce/test_verdict_work.py`.
