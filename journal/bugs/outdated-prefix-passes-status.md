# A cluster on an outdated copy of its prefix passed the status

**Found by** an independent tester (a model).

**How it showed.** The prefix was copied while the nodes ran, and further runs were sealed and evicted. With the copy's URL, the status exited with 0, although their objects were absent.

**Cause.** The marker changes only at a start. The backup of the metadata noticed its absent segment, but only wrote the metadata again.

**Fix.** If the bucket's newest segment is behind the committed position, the writer has every node scrub its objects. A missing one is uploaded from a cache, or fails the status.

**Cost.** A read of every object in that case, and the status passes until the scrub reaches a missing one. A node that is down misses the request if the writer restarts first. A copy that has the newest segment and lacks archives is found only by an ordinary scrub.

**Test.** `test_objects_that_a_copy_from_the_last_start_lacks_are_uploaded_again` in `tests/archives/tier/test_archive_tier.py`.
