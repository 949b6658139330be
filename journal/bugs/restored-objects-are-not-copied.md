# A restored cluster did not copy its objects, and its original could delete them

**Found by** an independent tester (a model). The deletion was a documented limit.

**How it showed.** While clients exported a restored run every 3 s, none of 40 objects was copied in 120 s, and the status passed. Where the original's objects had vanished, seven runs that one node had cached stayed without an object. Until a run was copied, its deletion in the original destroyed the copy's records too.

**Cause.** Every sight of a restored run, also by a fetch, postponed the copy by 10 s. Only the first replica by rank copied, even if it was down, and it asked no peer.

**Fix.** The 10 s count once, from the first restored run. The first replica that answers and can write copies a run, and takes the archive from a peer if the object is unreadable. The status and a critical alert report the runs until then. Each node with such runs keeps a hold in the bucket, written before the restore reads a segment, and the original deletes no archive while one exists. A hold had been [rejected](../long-history.md) because an abandoned drill would stop deletions for good, so it expires after a day.

**Limit.** A copy that is stopped for over a day loses the hold, and a run that the original deleted just before the restore can still lack its objects.

**Cost.** The copies compete with a restore that takes over 10 s. The original lists the holds before each deletion, and frees no space while a copy works, or for a day after one was discarded early.

**Test.** `tests/archives/tier/test_foreign_objects.py`.
