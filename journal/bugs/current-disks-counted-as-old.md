# Current disks counted as old copies

**Found by** an independent tester (a model), before the release of [the detection of old files](file-copy-passes-for-restart.md).

| How it showed | Cause | Fix |
|---|---|---|
| After `chown -R` or `cp -al` on running nodes, a later power loss damaged every disk | Any ctime since the process's start counted as a restore | The replica polls the ctimes, and stores the latest with its checkpoint |
| The same after a clean stop during an etcd outage | Only the store's checkpoint was examined for a clean stop | The disk's final checkpoint of the same process counts too |
| A copy of a whole stopped cluster had three damaged disks once the original had run again | Each machine remembered a later epoch | Such nodes register in one key, and ignore that memory if all have |
| A replica on a full disk crashed at every start | Marking a restore rewrites `identity.json` | Without space, the verdict goes into the node's history in the store |

**Wrong guesses.** Removing the file in `/dev/shm` at a clean stop: a majority and the store could then be rolled back unnoticed, and a
restarted node would wait for a peer that is down. Only the demo and the tests remove it, with their directories. Comparing inodes at the
first start after 0.3.0: that release left nothing to tell a copy from before a kill from one after it, so both would count as damaged.

**Cost.** One `stat` of each segment every 0.1 s. A change of attributes in that last interval before a power loss, or after it,
counted as a restore until [markers](file-times-misjudge-restores.md) told them apart. A rolled-back node on a restored store waits up to 30 s for the others.

**Tests.** `tests/cluster/test_restored_files.py` and `tests/replication/recovery/test_cluster_restore.py`.

## What stays

**A copy of a cluster of which only A and B have run again.** This is a rollback of a majority and of the store while C was down. A and B may have
acknowledged records since, and their memory is the only evidence. Serving would turn a refusal into a silent loss, so the operator must delete that memory.

**The 4 KiB in `/dev/shm` of a deleted directory.** Deleting a directory is also the first step of restoring a backup, and a missing one may be only unmounted.
The file is what then exposes the old copy, so no other node may remove it. It breaks no promise: restarts reuse it, and 1,000 new directories between reboots take 4 MiB.

**Review.** An independent reviewer (a model) found the argument for the copied cluster sound. It is a false refusal, which `forkline cluster mark-current` ends, and loses no record.
