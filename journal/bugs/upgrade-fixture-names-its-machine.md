# The upgrade test passed only on the machine that wrote its fixture

**Found by** an independent tester (a model), running `scripts/test` on a new machine.

**Symptom.** `test_runs_of_six_nodes_move_to_their_home_groups[0.2.0]` waited 300 s and failed.

**Cause.** The fixture is a killed cluster, and its checkpoints store the boot ID and the inodes of their writer. After any
other boot, the extracted directories are copies of nodes that may still run, so all six disks rightly count as damaged. The
product was right and the test's set-up wrong. 0.1.0 stored no process identity, so its fixtures were not affected.

**Fix.** `tests/cluster/release_fixtures.py` writes the boot ID, device and inodes of the extracted directories into the stored
checkpoints, in their release's encoding. That is the state after a crash in place: no checkpoint becomes final, and each node
still recovers from its peers. The product is unchanged.

**Test.** The same one, which now also upgrades a killed cluster of 0.3.0.
