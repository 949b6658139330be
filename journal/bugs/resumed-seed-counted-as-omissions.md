# A resumed or sharded seed counted as omitted attempts

**Found by** an independent tester (a model), in the fix for [a short worker](short-worker-hid-omissions.md). No release had it.

**Symptom.** One of three seeds stopped after 240 of 401 tests, and a new worker ran the rest. Against a baseline of one worker, the gate reported 161
missing attempts and was inconclusive, although every test had three. So it was for seeds in shards of 201 and 200 tests beside a whole one.

**Cause.** Every worker with over half of the suite was a replicate, even if a shorter worker held the rest.

**First fix.** It was a shard if the short workers' mean number of attempts was over 0.5 higher on the tests that it lacked than on its own.
Another independent tester (a model) broke that in both directions. With seeds resumed after 240 and 160 of 400 tests, a complete run lacked 320 attempts.
And one retry worker of 160 tests completed eight seeds that omitted 679 attempts: with `--branch-depth 0`, a model of 0.58 beat one of 0.64 by 0.081 to 0.139.

**Fix.** That tester's rule. The tests that the worker lacks must also have as many attempts in total as its own, to within 0.5 on average. Or another worker holds exactly the
rest, one for each worker that it completes.

**Cost.** A worker that retries just the omissions of one seed has the records of a resumption, and hides them. `--expected-worker-tests` counts them.

**Tests.** `test_shards_omit_no_attempt_of_a_baseline_of_other_workers` and `test_sharded_seed_hides_no_omitted_attempt_of_the_others` in
`tests/cli/test_filled_runs.py`, and `test_one_retry_worker_does_not_complete_eight_seeds` in `tests/cli/commands/test_gate_missing_records.py`.
