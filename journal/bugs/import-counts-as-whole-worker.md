# A rerun, or half of a table, counted as an expected worker

Found by an independent tester (a model).

**Symptom.** A run that expected three shards sealed as complete with two and a rerun of one. On a slow uplink, `auto_seal` sealed the
first half of a table of 120,000 tests, at 0.90 instead of 0.60.

**Cause.** A log's worker ID names its execution, not its job. A large table is several records of one worker, sent in separate requests.

**Fix.** `runs submit --worker-id` names the job. Without it, each record has a hash of its tests, lineage, seeds and attempt numbers, and a gate
counts workers with one hash once. A worker's large records share a request of up to 32 MiB, and state the worker's test count, which a gate checks.

**Rejected.** Deriving the worker ID from the tests: seeds would become re-executions, and lose their effects.

**Cost.** In a run with expected workers, replicates that differ in no seed or trial need `--worker-id`. A request can pass 1 MB.

**Tests.** `test_rerun_does_not_stand_for_a_missing_worker` and
`test_gate_refuses_a_part_of_one_table` in `tests/cli/sources/test_score_definitions.py`; `tests/client/test_worker_requests.py`.
