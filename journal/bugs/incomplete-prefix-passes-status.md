# A cluster on an incomplete copy of its prefix passed the status

**Found by** a developer (a model), by reading.

**How it showed.** The copy had the marker and the newest segment, but lacked an archive. Only a read or a scrub found that.

**Cause.** A start checked only the marker and the newest segment.

**Fix.** After its start, each node compares its streams with one listing of the archives. A missing object takes the path of a failed read: it is uploaded from a cache, or fails the status.

**Rejected.** Checking only after a change of the URL: an endpoint, or the server behind it, can change too. A scrub at each start downloads every object.

**Cost.** Each start lists the archives, with one request for 1,000 keys and 8 bytes of memory for each archive, and reads the node's runs at up to 4,000 a second. Readiness does not wait for it,
and the status passes until it reaches a missing object.

**Test.** `tests/archives/tier/test_object_inventory.py`.
