# A commit to a deleted run got 409

**Found by** an independent tester (a model).

**Symptom.** A node that had the run cached as open answered `parts_missing` instead of 410, at every repetition.

**Cause.** The run was read again only if the replicas were silent, and not if a majority lacked the part.

**Fix.** Both cases read the run first.

**Test.** `test_commit_to_a_deleted_run_says_so`.
