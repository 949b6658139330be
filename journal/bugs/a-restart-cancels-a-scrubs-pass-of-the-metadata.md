# A restart cancelled a scrub's pass of the metadata

**Found by** an independent tester (a model).

**How it showed.** The bucket had lost a segment, and the first node was restarted 1 s after `cluster scrub`. The status passed, and a
restore from the bucket lacked a run.

**Cause.** The request for the pass was only in memory.

**Fix.** The table's header has the request until the pass is committed, and the node reports a scrub while that is due.

**Cost.** One more field in the header, with a default. The first node reports a scrub for up to 5 s longer. With a full disk, the request
is only in memory.

**Test.** `tests/archives/tier/test_object_scrubber.py`.
