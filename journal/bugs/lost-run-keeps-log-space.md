# The batches of a lost run stayed in the log

**Found by** the long simulations (models), at seeds 55026 and 55247. The simulated operator then deleted such runs, which hid it.

**How it showed.** A replica had batches of a run, but no copy of its metadata, and a forced recovery gave up the disks that had one. The
segments were never freed, and the replica logged a warning twice a second.

**Cause.** Only a tombstone or an archive freed batches.

**Fix.** The replica writes such a stream to `salvaged/` and drops it, if all of these hold. Its ID precedes the last forced recovery, so nothing
can open it again. The home group confirms that no run lists it. Every node has started since the recovery or was removed; until then a disk may
return with the run, and the status fails for its node.

**Cost.** A volume that brings the run back after its node was replaced finds those batches in `salvaged/` only. The run has `lost_disks` unless
the returning disks show that it is complete.

**Test.** `test_batches_of_a_lost_run_leave_the_log_once_no_node_can_return` in `tests/replication/witness/test_forced_recovery.py`. The simulated
operator no longer deletes such runs.
