# A restart or a drain ended a scrub early

**Found by** an independent tester (a model).

**How it showed.** A node was killed after the request, or drained during its part. No node reported a scrub afterwards, and the status
passed with an evicted run's object missing.

**Cause.** The request was only in memory. Each node read the objects for which it ranked first at that moment, and the node that took over
a share had finished already.

**Fix.** The table's header has the request before the reply. A pass belongs to one digest of the members, their disks and the layout. Each
node waits until all members have ended a pass under its digest, and a change before then makes all begin again.

**Cost.** A change of the membership or a new disk repeats a running scrub's downloads, and so does a node's first weekly scrub after one. A
node with a full disk keeps the request only in memory.

**Test.** `tests/archives/tier/test_object_scrubber.py`.
