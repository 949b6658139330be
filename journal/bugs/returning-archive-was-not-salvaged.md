# An archive that returned after an accepted loss was not salvaged

**Found by** an independent tester (a model).

**How it showed.** A drain archived an open run's first records. Their disks were lost, the loss was accepted, and one disk returned. It logged no warning, `salvaged/` stayed empty, and the run's deletion removed the only copy.

**Cause.** Only batches in the log were salvaged. The archive of an abandoned stream stayed in `archives/`.

**Fix.** The node moves the intact archive of abandoned records or late records to `salvaged/`, with the same warning.

**What failed.** The first test passed without the fix, because the returning disk still had the freed log segments.

**Cost.** The file outlives its run, until the operator deletes it.

**Test.** `test_disk_saves_the_archive_of_a_stream_that_was_given_up` in `tests/replication/recovery/test_returning_disks.py`.
