# The file of a damaged segment was reused

**Found by** the simulator, in seed 12 with the fault `add_bad_sector`.

**How it showed.** A node recovered from a bad sector in a segment. Its new batches later failed at the same sector, while a second node was damaged, and the runs needed an operator.

**Cause.** The log recycled the damaged segment's file like any other. A device may repair a sector that is written whole, but need not. The simulated one does not, because its log writes pages of 64 bytes.

**Fix.** The file of a segment that has failed a replay or a scrub is removed. The file system may still allocate the sector again, and a bad sector that no read has met is still reused.

**Cost.** The next segment may be a new file.

**Test.** `test_scrub_replaces_a_segment_whose_table_or_index_is_damaged` in `tests/storage/test_batch_store.py`.
