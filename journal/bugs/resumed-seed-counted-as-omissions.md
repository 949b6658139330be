# A resumed or sharded seed counted as omitted attempts

**Found by** an independent tester (a model), in the fix for [a short worker](short-worker-hid-omissions.md). No release had it.

**Symptom.** One of three seeds stopped after 240 of 401 tests, and a new worker ran the rest. Against a baseline of one worker, the gate reported 161
missing attempts and was inconclusive, although every test had three. So it was for seeds in shards of 201 and 200 tests beside a whole one.

**Cause.** Every worker with over half of the suite was a replicate, even if a shorter worker held the rest.

**Fix.** It is a shard if the short workers' mean number of attempts is over 0.5 higher on the tests that it lacks than on its own.

**Cost.** A short worker that holds mostly the tests that the others omit still hides their omissions, as it did before either fix.
`--expected-worker-tests` counts them.

**Tests.** `test_shards_omit_no_attempt_of_a_baseline_of_other_workers` and `test_sharded_seed_hides_no_omitted_attempt_of_the_others` in
`tests/cli/test_filled_runs.py`.
