# A backup of a home group without its quorum hid its losses

**Found by** an independent tester (a model).

**How it showed.** Two of three disks were lost, and etcd went back to a copy. No operator accepted a loss. A backup without five late records exited with 0, and pruning removed them. A run whose pin was lost had no `may_lack_pin` in that backup, so retention deleted it after a restore.

**Cause.** Descriptions name such a group's nodes in `lost_disks` before anything is committed. The backup took that for an acceptance, and `may_lack_pin` came only from the stored run.

**Fix.** A run's versions state that its `lost_disks` are not all accepted, so they excuse nothing. Every unpinned run of such a group has `may_lack_pin`.

**Cost.** Those runs escape retention after a restore, until their pin is set or removed.

**Test.** `test_empty_majority_serves_reads_and_refuses_changes_and_absences` in `tests/replication/witness/test_lost_homes.py`, and `test_only_a_loss_that_the_cluster_has_accepted_excuses_records` in `tests/backup/test_manifest_order.py`.
