# An old backup on a full disk counted as current in a recovery

**Found by** an independent tester (a model).

**How it showed.** Backups of two nodes were restored in place on disks without a free byte, the machines rebooted, and
etcd was lost. The seal had 5 of 10 records and no `lost_disks`.

**Cause.** A restore in place is recorded by replacing the identity file, which fails on a full disk. The recovery
ignored the flag that is set instead.

**Fix.** That flag makes the directory a copy.

**Cost.** None.

**Test.** `test_backups_that_were_restored_in_place_on_full_disks_clear_no_mark` in
`tests/replication/witness/test_recovery_from_backups.py`.
