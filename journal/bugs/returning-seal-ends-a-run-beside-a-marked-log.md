# A returning seal ended a run that a marked disk had continued

**Found by** the simulator, in seed 300030031 with the fault `replace_store_and_roll_back_disk`.

**How it showed.** A and B had sealed a run without C. etcd was lost, A was down, and B's `witness.sqlite3` was old. A forced recovery made the run open, and marked A and B.
A started on an empty disk, and the run acknowledged more records. A's original disk then returned, its seal was merged, and those records were in no export.

**Cause.** A returning seal is merged if the run cannot have gone on. That was inferred from a majority of marks, which was taken to need `accept-loss`. But B was marked for its metadata alone. Its log counted, so only A was damaged.

**Fix.** A marked disk that returns with all its segments notes that in the stream's mark, before it serves. Such a node no longer counts toward that majority, so A's original disk refuses to start, and keeps its files.

**Cost.** One optional field in the mark, and one commit for each marked run at such a disk's first start. The original disk is refused also if the run has had no further record.

**Limit.** A run that reaches the store only after such a disk has started lacks the note. By reading, a second returning disk with that run's seal could then still be merged. That was not reproduced.

**Test.** `test_returning_seal_does_not_end_a_run_that_a_marked_disk_has_continued` in `tests/replication/witness/test_forced_recovery.py`.
