# Workers without a score joined another worker's shard

**Found by** a fuzzer that renames the workers, forks and trials of runs with ties, clones, nulls and rosters.

**Symptom.** Renaming changed a bound in 26 of 1,200 runs, by up to 0.17. Nearly all were bounds with imputed scores, on which gates decide.

**Cause.** Shards are labelled from the records that have a score. Missing workers and records of only nulls kept the label 0, which is that of the first record's shard.
So they counted as executions of that shard and of each other, and record IDs decided which shard that was.

**Fix.** They take the label of their test set. That left 11 of 4,200 runs. In eight, record IDs chose which execution of a trial gave it its size,
although different tests count in each. It is now the one with the most tests that count, and then with the lowest retry.

A comparison had a similar tie: between two factors of different runs with equal groups, no variance and equal means, the order of the runs decided. The runs' other factors now do.

**Cost.** A sort of the records, if a trial has several executions of one test set.

**Open.** Three of the 4,200 runs still change. Each has clones or retries, and nulls in lists of repeats.
In one, possible copies count in each branch, so pass@k takes the tests for private ones and measures each in the branch of its first holder. Skipping that measurement would let one clone narrow the interval
of a run with private tests, so it stays. In another, names decide which hypotheses about copies are fitted. The cause of the third was not found.

**Tests.** `test_workers_without_a_score_join_the_shard_of_no_other_worker` in `tests/pooling/design/test_worker_shares.py`. `test_names_do_not_choose_the_execution_that_gives_a_trial_its_size` and
`test_swapping_runs_with_ties_mirrors_the_interval` in `tests/pooling/test_name_independence.py`.
