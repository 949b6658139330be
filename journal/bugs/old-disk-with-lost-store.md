# One old disk and one stopped node outvoted a sealed run

**Found by** the simulator, and then shown on real processes of 0.3.0 by an independent tester (a model).

**How it showed.** A and B sealed a run while C was down. A got an earlier disk, B was stopped, and etcd was emptied. A and C recovered the
metadata, and answered 404. With a restored etcd they did so without any recovery. The simulator ended such seeds without failing them.

**Cause.** A disk from the same epoch, or from before a start that only B had seen, looked like a restart. A recovery went on without a
minority after 5 s, and a restarted node voted at once.

**Fix.** A recovery waits for every node. `--allow-missing-nodes` goes on without one, whose values are then merged when it returns. While it
waits, the ingress processes answer `cluster status` with the node and the remedies; they used to accept no request.

A node votes at once only if [its machine's memory](file-copy-passes-for-restart.md) shows that it continues its last process. Otherwise its peers check the
store first, as for an empty disk, and it recovers its open runs even after a clean stop. The simulator's excuse is gone.

**Wrong guesses.** That withholding the vote suffices. Appends ask no home group: A recovered the stream from B, which was cut off from the
restored etcd, and then acknowledged a record with C after the seal. A peer's listing now reports the fence.

That a recovery with every node is safe. In one of about 5,400 seeds the restored etcd took a pin, so the disks had two histories, and A's copy counted
as a vote against B's seal. A disk that is yet to be admitted may now have held any value that its own history allows. If two values
remain possible, the recovery needs `--allow-missing-nodes`.

**Cost.** With R = 3, one node down and another just rebooted, nothing is served. A recovery with a node down needs that node on an empty
directory, or marks its open runs with `lost_disks`.

**Tests.** `tests/replication/recovery/test_rolled_back_disks.py`, `test_old_disk_does_not_vote_without_its_peers` in `tests/replication/witness/test_old_disks.py`, and
`tests/cluster/test_metadata_loss.py`.
