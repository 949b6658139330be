# A closed stream waited for its removed majority

**Found by** the simulator: seed 122 at e09436f ended with "no progress: the metadata store holds forkline/active/run1".

**How it showed.** Two of an archived run's three nodes were destroyed and removed, and then etcd was lost. After the recovery, `cluster status`
called the records unavailable and offered `runs delete`, although the third node had their intact archive. They kept one copy.

**Cause.** That node had been down since before it learned that the stream was archived, so the recovered store had the stream as closed.
Archiving needed a majority of all replicas, and only an archived stream gains new ones. A removal by 0.2.0 could leave the same state.

**Fix.** If the replicas that are not removed are no majority, a majority of them suffices, as it already did for confirming the run.
They have verified the archive against the stream's digest, and then copy it to other nodes.

**Rejected.** The simulated operator could have followed the status and started a removed node on an empty directory. The cluster needs nothing from it.

**Cost.** In this state, the only remaining node frees its log while it has the only archive.

**Test.** `test_closed_stream_is_archived_without_its_removed_majority` in `tests/replication/witness/test_metadata_recovery.py`.

**Checked** by an independent tester (a model) on six real nodes under load. The removed nodes returned on current or old disks, or were only cut off; etcd was emptied or restored; the third node's archives were damaged, or it lacked records.
Every result stayed the same, no export was short, and all runs were whole once the nodes were back.
