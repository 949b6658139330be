# Readiness ignored batches that a replica had dropped

**Found by** the simulator, in two seeds of its check of readiness.

**How it showed.** An archive was evicted from all nodes, and a fault damaged its object. One replica still had the run's batches in a segment file, and its peers were ready.

**Cause.** A replica forgot the batches of an archived stream at once, but their segment remains while other streams use it. Only a restart replayed them, and could then rebuild the archive.
Until then no node knew of that copy, so a wipe of its disk, or an ordinary compaction, removed the last one.

**Fix.** The batch store keeps the positions of dropped batches until their segments are released. A replica without the archive reports those batches to its peers, which then are not ready.
If no peer supplies the archive, it lists them again. That is the state after a restart, so the existing code builds the archive, or replicates the part that remains.

**Rejected.** Restoring the batches in the handler of a peer's report: that peer's view can be outdated, and no job would drop them again.

**Cost.** The memory for the positions of an archived stream's batches is freed with their segments, and no longer with the stream.
A segment that was released before the loss was found is not read again; its file lasts until the next checkpoint.

**Tests.** `tests/reconciliation/test_dropped_batches.py`, and `test_restored_stream_has_the_dropped_batches_that_a_replay_would_find` in `tests/storage/test_batch_store.py`.
