# An old witness table was taken for a full disk, and the reverse

**Found by** the developers (models) of 0.3.0, who recorded it as open. An independent tester (a model) showed it on real processes.

**How it showed.** Two nodes confirmed a pin and got their earlier `witness.sqlite3` back. etcd was emptied, and the recovery dropped the pin.
Conversely, a node that had started on a full disk did not vote, and could count as missing in a recovery.

**Cause.** The only sign was a table without the node's latest epoch, which a full disk leaves too, and a rollback within an epoch does not.

**Fix.** The table counts its writes. The local checkpoint and the machine's memory repeat the count before any reply. A table below that
count is old and counts as empty; any other has all its votes. A disk without a count, of an earlier release, keeps the old sign, which a recovery no
longer overlooks.

**Cost.** One more fdatasync of a 4 KiB block for each write of the table. Appends are not affected.

**Tests.** `test_recovery_counts_an_old_witness_table_as_missing` and `test_disk_that_was_full_at_its_start_does_not_count_as_old` in
`tests/replication/recovery/test_rolled_back_disks.py`, and the simulator's fault `roll_back_metadata_copy`.
