# A returning seal ended a run that a marked disk had continued

**Found by** the simulator, in seed 300030031 with the fault `replace_store_and_roll_back_disk`.

**How it showed.** A and B had sealed a run without C. etcd was lost, A was down, and B's `witness.sqlite3` was old. A forced recovery made the run open, and marked A and B.
A started on an empty disk, and the run acknowledged more records. A's original disk then returned, its seal was merged, and those records were in no export.

**Cause.** A returning seal is merged if the run cannot have gone on. That was inferred from a majority of marks, which was taken to need `accept-loss`. But B was marked for its metadata alone. Its log counted, so only A was damaged.

**Fix.** A marked disk that returns with all its segments notes that in the stream's mark, before it serves. Such a node no longer counts toward that majority, so A's original disk refuses to start, and keeps its files.

**Cost.** One optional field in the mark, and one commit for each marked run at such a disk's first start. The original disk is refused also if the run has had no further record.

**A run that reached the store later.** The first fix needed the run to be in the store at the marked disk's start. A scripted test showed the same loss without that: B's old table lacked the run, B started, and only then C added the run and marked A and B.
Real nodes confirmed it: they sealed 5 of 6 acknowledged records.
A joining disk now reads the disk history of each node that has started since the recovery. If a disk of such a node has run both a stream's first epoch and one since the recovery, it notes that node's return, also before it merges a seal.
`Node.damaged_before_epoch` would have been simpler, but an empty disk clears it while the store lacks the run, and a later replacement hides a disk that has served.

This costs one read for each such node at a disk's first start after a forced recovery. A's disk is also refused if B's was replaced before it had served the run, since the history does not show that order.

**Tests.** `test_returning_seal_*` in `tests/replication/witness/test_forced_recovery.py`.
