# Declared attempts were waived or underweighted

**Found by** an independent tester (a model).

**How it showed.** Under `--expected-worker-tests 200`, a model of 0.55 beat one of 0.60 with `--allow-different-tests`. Flat means with 135
samples for 200 IDs passed 0.58 at a true 0.54, and 0.7 if each was executed twice. Conversely, a late re-execution with one new observation
ID made a comparison exit with 4.

**Cause.** With that option, omitted attempts got private test IDs, which the pairing drops. Filled attempts were scaled by the worker's
samples per ID, which the omissions had lowered. The samples of several executions were added. Any new ID of a flat list counted as a test.

**Fix.** Omitted attempts take the other side's tests under that option too, and weigh at least one sample each. Of a worker's executions on
one set of IDs, the largest counts. A late record's IDs beyond its `sample_count` may be observations.

**Cost.** None measured.

**Test.** The last two tests of `tests/cli/commands/test_gate_missing_records.py`, and `test_observation_of_a_late_execution_is_no_missing_test`.
