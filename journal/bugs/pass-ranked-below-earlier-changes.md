# A restore took a run's older value from two segments of one rank

**Found by** a developer (a model), in the search for the cause of [a timeout in CI](restore-returned-without-a-hold.md).

**How it showed.** A segment had a run with its uploaded archive, but the restore omitted the run as "not uploaded". With the upload forced between two writes of segments, 5 of 6 trials
on real processes failed. The cluster's next segment, 5 s later, would have corrected it.

**Cause.** A pass begins with a segment of the newest change, and then reads all runs. Both segments have the same pass number and revision, so their random nonces ordered them.

**Fix.** The nonce's first byte is 1 in a segment of a pass, and otherwise 0. Readers already break ties by the key.

**Cost.** The nonce has 56 random bits instead of 64.

**Test.** `tests/archives/tier/test_metadata_backup.py`.
