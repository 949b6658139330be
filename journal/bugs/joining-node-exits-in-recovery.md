# A node exited while another one forced a recovery

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two nodes ran on empty disks, and the third started with `--recover-metadata --allow-missing-nodes`. The first node exited,
and advised that option.

**Cause.** The responding node with the first name also tries the rebuild, with its own settings, and exited if too many disks were empty.

**Fix.** Only a node with `--recover-metadata` exits. One that has merely joined logs the missing nodes and waits.

**Cost.** If only a node with a later name has the option, a recovery that cannot finish waits, and the first node's log says why.

**Test.** `test_node_that_joins_a_forced_recovery_does_not_exit` in `tests/replication/witness/test_metadata_recovery.py`.
