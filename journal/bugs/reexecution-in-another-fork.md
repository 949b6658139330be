# A re-execution in another fork was a further worker

**Found by** an independent tester (a model). 0.5.0 has the bug too.

**Symptom.** With per-test scores, better workers finished more private tests, and the best quarter ran again under another fork. The lower bound missed in 47% of runs,
against 1% if they ran again under their own fork.

**Cause.** Only siblings were merged into one worker, so the estimate with equal weights counted the other shards twice.

**Fix.** A worker whose rarely shared tests ran in m forks counts as 1 / m of a worker in each. Merging them would have moved scores to an arbitrary fork.
The design misses in 4.0% of 300 runs, and one with 5% of re-executions in 4.3%, down from 26%. The standard error is 1.1 points, so these runs do not show that the limit of 3.5% holds.

**Cost.** The design's median width goes from 0.23 to 0.29, which it has with re-executions under the same fork. No further query.

**Test.** `test_reexecution_in_another_fork_is_no_further_worker` in `tests/pooling/design/test_worker_shares.py`.
