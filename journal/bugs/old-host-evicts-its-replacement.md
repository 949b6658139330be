# An old host that booted evicted its replacement

**Found by** an independent tester (a model).

**How it showed.** A host was replaced, and its DNS name moved to the new one, or the secret was rotated. When the old host booted, it took the node's name although no peer could reach it. The replacement exited with 69, also at its next start.

**Cause.** The start asked the name's holder directly. It skipped that request for equal addresses, and took a refused handshake for a dead process. After a recovery of the metadata it asked nothing, because the store had forgotten the old disk.

**Fix.** Unless the holder ran on this very directory, the start also leaves it an empty notification in the store. A running replica clears that at its next poll, and the start then exits. Any directory with a checkpoint counts as an earlier one.

**What failed.** The first version waited again whenever the start's commit met a conflict, and a simulator seed then made no progress for 5 s. A start now waits once for each process. In another seed, peers deleted the notification with those of a removed node, and the start exited. The holder's cursor must therefore have advanced too.

**Not built.** Watching the holder's checkpoints, which an idle node does not write. Counting a refused handshake as an answer, which covers no reused address.

**Cost.** A start on an earlier directory or a copy waits 3 s longer if the holder has crashed on another machine, or before a reboot. A restart on the node's own directory does not wait.

**Limit.** A holder that the request does not reach, and that clears no notification for 3 s, still counts as dead: one that is paused or cut off from etcd, for example. No data depends on this check.

**Tests.** `tests/replication/recovery/test_holder_probe.py`.
