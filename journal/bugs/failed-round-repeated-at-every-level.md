# Every level of the reduce tree repeated a failed round

**Found by** an independent tester (a model).

**Symptom.** With `--reduce-fan-in 1`, deleting a run of 24 partitions during a read kept all reducers busy, and another run's seal
got no answer.

**Cause.** A failover or a hedge sent the whole subtree to the next replica, so a tree of depth d got up to 3^d requests.

**Fix.** A failure on all replicas is final for the levels above. A repeated request asks the rest of its subtree directly, and a
failed round abandons its other calls. A tree has at most one partition for each reducer. The last of six partitions is now tried at
most 9 times, and was tried 729 times.

**Test.** `test_failed_partition_is_not_retried_by_every_level` in `tests/reduce/partitions/test_tree.py`.
