# `--expected-worker-tests` gave omitted attempts too little weight

**Found by** an independent tester (a model). No release had the option.

| Symptom | Cause | Fix |
|---|---|---|
| With replicated shards or a shared core, a model that was worse by 0.047 passed a comparison, beside "lacks 18.2% of its attempts" | The attempts were filled in as new tests, which a paired difference drops | A worker first gets the tests that it has on the other side |
| A model of 0.15, whose pass cancelled the other replica's attempt, passed 0.18 | A failure beside a test's only pass costs more than a new test, if the mean is below 0.5 | If workers overlap, a further fill puts attempts at unknown tests on the run's tests that they move most |
| An early gate passed 0.4 for a run that sealed at 0.36 | A missing worker was as large as the largest partial one | It has at least the declared number of tests |
| Means with 200 flat IDs and 135 samples passed as complete | Only the IDs were counted | A mean covers at most `sample_count` tests, unless every record is one sample |

**Cost.** One more pooling for each end, if overlapping workers omit attempts. A run of means with more IDs than samples is downloaded under the option.

**Wrong guess.** The further fill alone seemed enough for comparisons. It is the worst for the estimate, not for the spread, and left a
bound of means short by 0.0014. It remains the only cover where the sides have other worker IDs.

**Cost.** A few private failures beside replicated shards seemed to show that a test's number of attempts predicts its score. So the
fill with new tests lowered a bound by a median of 0.54 for about 4 omitted attempts of 1,200, before this change as after it.
That has [its own fix](private-failures-beside-replicas.md).

**Test.** `tests/cli/commands/test_gate_missing_records.py`.
