# All nodes were ready while one log had the remains of a lost archive

**Found by** the simulator: seed 185401747, and seed 200500361 at 9b60c1dd.

**How it showed.** A run is sealed and archived on two nodes while the third lags. Both archives are lost with their disks. The third node's log has some of the records, and every `/readyz` passed. Wiping that node would have destroyed those records.

**Cause.** An archive that no node has blocks no probe, since waiting cannot bring it back. Only archives counted as copies of an archived stream, and a replica hid the batches from which it had failed to build one.

| Option | Outcome |
|---|---|
| A deficit until the run is deleted | Not built. One lost archive would keep half of the nodes unready, and `accept-loss` does not apply to sealed records |
| Copy any peer's batches | Not built. A further batch changes the digest, so it can spoil a log that would have given the archive |
| Copy the batches that have failed to give the digest, to a log that is empty or has failed too | Chosen |

**Fix.** Without an answering holder of the archive, the peers' batches count as the data that a replica lacks, in the catch-up and in each probe. The replicas pull them.
If the other replicas are removed, the holder has a deficit, and adds a replica. Each log that grows is tried again, so two partial logs can now restore the archive.

**Cost.** The remains take log space on every replica until the run is deleted or a disk returns. A node waits for the holder's turn to try its batches, which is 15 s for each replica of a better rank.
Each retry of a missing archive sends one more request to the replicas.

**Tests.** `tests/reconciliation/test_remaining_batches.py`.
