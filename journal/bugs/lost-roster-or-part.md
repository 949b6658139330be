# A run without its roster or an earlier part acknowledged records that nobody could read

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `accept-loss`, a run with a roster took records, but its result and seal got 503 for good. The seal fenced it, and
from then on the export failed too. A run that had moved could not accept the loss of its earlier part at all. After a restore of etcd, a
roster could be closed empty, with the same effects. The status named none of these runs.

**Causes.**

- Losses were known only for streams in the log. A roster and an evacuated stream are archives while their run is open.
- The roster's writer took "fenced" for success. Replicas also say that of a new stream whose revision a restored store has given out again.
- An export of a sealing run finished the seal first.

**Fix.** A replica that cannot obtain an archive asks all replicas for their copies. If none has one, it marks the stream as missing in the
store. The replicas of the open streams then refuse appends and name the run, and no seal fences it. A returning copy clears the mark.
`accept-loss` asks the replicas again, and abandons the stream. The lost nodes go to the primary stream, so every result lists them. Late
records are given up in the same way.

A closed roster stores its record count, and a short one is abandoned in the same commit. Rosters of earlier releases are counted once in the
background. A repeated creation replaces a missing or abandoned roster by a new stream.

An export lists the fenced streams itself. Its selection can hold an unacknowledged record that a running sealer has not seen, so it raises
the placement version, and that sealer lists again.

**Rejected.** Rewriting a closed stream, or replacing it by an empty one: witnesses rightly refuse a changed digest. Counting by
`expected_workers` as soon as a roster is short: without `lost_disks`, a worker outside the roster would hide a missing one.

**Cost.** Two stored flags. An unsealed run refuses records while every copy of one of its archives is unmounted. Batches of an abandoned stream
that a lagging replica still has leave the run, and are [saved under `salvaged/`](returning-node-deletes-only-copy.md).

**Backups.** A backup used to stop at an unreadable roster. It now writes the run's records to archives, and names them in the run's failure.
The manifest has no entry for the run, since a restore without the roster could hide a missing worker.

**Tests.** `tests/archives/test_lost_streams.py` and `tests/backup/test_unreadable_runs.py`.
