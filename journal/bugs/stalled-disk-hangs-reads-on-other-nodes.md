# One stalled disk hung gates on the healthy nodes, and the status passed

**Found by** an independent tester (a model), with a preloaded library that blocks the reads and fsyncs of one data directory.

**How it showed.** 4 of 12 gates on sealed runs, sent to another node, had no reply after 90 s. The stalled node was ready.

**Cause.** A reducer's threads blocked in their reads while its event loop and its replica's answered pings, so no call was hedged.

**Fix.** The replica reads a small file from the device every second. After 10 s without a success it refuses every request, pings included, so its
reducers are silent too, it is unready, and the status names it. A reducer also fails its pings while its read of an archive's digest takes over 1 s,
which gives the common case a quick failover. That read has its own threads, because a job can wait much longer than that in the reducer's scheduler.

**Cost.** One read of the device per second and node. If a majority's disks all need over 10 s for a read, requests fail and do not wait. A disk
that blocks only writes is not probed: quorums and the timeout of `Locate` already exclude it. The status says only that the node does not reply; its log and
`/readyz` name the disk.

**Tests.** `tests/service/background/test_stall_guard.py`, and the simulator's fault `stall_disk`.
