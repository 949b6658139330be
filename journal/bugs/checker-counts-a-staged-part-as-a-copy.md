# The simulator took a staged part for the last copy of a record

**Found by** seed 240000107 at 9b60c1dd.

**How it showed.** "n2 is ready, and only n4 has record 00b19830", after all three disks of a stream were damaged.

**Cause.** It was the checker's. It searches the disks for a record's bytes. n4 had been rolled back to between the staging of a part and its commit, so it had those bytes, but only in a staged batch. No reader or manifest selects one, and nothing on that disk shows that it was committed.

**Fix.** A record whose only holder has it only in staged batches is lost already, and is no single copy.

**Test.** `test_record_counts_as_a_single_copy_only_once_its_part_is_committed` in `tests/simulator/test_checks.py`.
