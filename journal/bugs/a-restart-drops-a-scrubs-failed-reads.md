# A restart dropped the reads that had failed during a scrub

**Found by** an independent tester (a model).

**How it showed.** The bucket answered 503 during a scrub, and the node was restarted. The scrub ended and the status passed, although an
evicted run had no object.

**Cause.** The failed reads were queued only in memory, while the stored cursor advanced past them.

**Fix.** The stored cursor stays before the first page with a read that is still queued. The scrub itself goes on, because one object that
stays unreadable must not hide the later ones.

**Cost.** While an object stays unreadable, each restart repeats the downloads from its page.

**Test.** `tests/archives/tier/test_object_scrubber.py`.
