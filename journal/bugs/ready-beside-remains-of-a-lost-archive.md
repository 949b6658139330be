# All nodes are ready while one log has the remains of a lost archive

**Found by** the simulator: seed 185401747, in a sweep of 2,000 seeds. **It is open, and no fix was tried.**

**How it shows.** A run is sealed and archived on two nodes while the third lags. Both archives are lost with their disks. The third node's log has some of the records, and every `/readyz` passes. Wiping that node would destroy those records, which the run can no longer serve.

**Cause.** An archive that no node has blocks no probe, since waiting cannot bring it back. `LastCopies` considers only intact archives, and not the batches of an archived stream.

**Test.** The expected failure in `tests/known_issues/test_remains_of_lost_archives.py`.
