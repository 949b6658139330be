# A node exited although another had `--allow-missing-nodes`

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two nodes had empty disks and `--recover-metadata`, and the third had both options. The first node exited, while the others recovered.

**Cause.** The node with the first name decided by its own settings that the recovery could not finish.

**Fix.** Each node's reply to the recovery says whether it has the option. The first exits only if none has.

**Cost.** None.

**Test.** `test_node_with_recover_metadata_does_not_exit_in_a_forced_recovery` in `tests/replication/witness/test_forced_recovery.py`.
