# A blocked read of one node's log hung results and seals on the healthy nodes

**Found by** an independent tester (a model), with a preloaded library that blocks the reads of `log/` while other files stay readable.

**How it showed.** 8 of 60 requests to the healthy nodes had no reply after 45 s. All nodes were ready.

**Cause.** The probe of the device reads another file, and a reducer timed only its reads of an archive's digest. So it answered pings, and
no call failed over.

**Fix.** A reducer fails its pings while one of its reads of extents has taken over 5 s.

**Cost.** A request waits those 5 s. If all disks are that slow, reduces are hedged. The node stays ready, and the status does not name it.

**Test.** `tests/reduce/test_local_storage.py`.
