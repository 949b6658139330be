# An intact disk counted as incomplete after a restart

**Found by** the simulator: seed 120006513 before release 0.5.0, and later one run of the test with the fault `flap_node`.

**How it showed.** A removed node rejoined, and restarted while it compared all runs with its disk. It then marked its intact copy of the metadata as partial, and counted as an empty disk until it had copied everything again.

**Cause.** A removal, an upgrade from 0.1.0 and a restore from a bucket delete the node's notification cursor. The node stores a new one that is 1 ahead of its disk, so that a restart repeats the comparison. But a disk behind its cursor also counts as one that has lost writes.

**Fix.** The new cursor has `awaits_sweep` until the comparison ends. Meanwhile, a difference of 1 only repeats the comparison, and a larger one still marks the disk.

**Not built.** A cursor of 0 would need no new field, but would hide an older copy of the disk during the comparison.

**Cost.** One more field in the cursor, which is false in stored ones, and at most one more write to etcd after a rejoin.

**Test.** `test_restart_during_a_sweep_leaves_an_intact_disk_complete` in `tests/replication/test_metadata_poller.py`.
