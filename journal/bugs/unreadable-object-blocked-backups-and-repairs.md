# One unreadable object blocked backups, repairs and reads

**Found by** an independent tester (a model). 0.5.0 has all but the first symptom.

**Symptom.** MinIO answers 503 for an object with a changed bit.

- In an open run's earlier archive of a backup, that failed every later backup.
- `--full` did not repair a sealed run's archive, and the restore of an intact manifest failed on an archive that it did not need.
- An uploaded archive was never uploaded again from the caches, and the status named no run.
- In the claim, it made the whole bucket count as down, also for `promote`.

**Cause.** Only a 404 or other bytes counted as damage. Every other failed read counted as an outage.

**Fix.** An object is *unreadable* if repeated reads of it fail while the bucket answers a read in between: the marker for a
node, and an absent key of the same directory for a backup. That does not prove damage, so such an object is never deleted or forgotten.

| Object | Handling |
|---|---|
| A backup's file | As after `EIO` in a directory: the copy of the IDs is compared, `--full` writes the same records again, and pruning keeps the file |
| An archive | A cached copy is uploaded to a new key, and the metadata names the old key until the new one is verified |
| The claim | The node only reads. `promote` overwrites the claim |

**Rejected.** Clearing `stored_object`, as for a corrupt object: an outage of the archives' prefix would then report a loss, and a
restore from the bucket would omit the run. Treating the claim like a damaged one, which repairs itself: one failed read could hide a takeover.

**Cost.** A bucket that serves the marker and refuses all archives gets one more upload of each cached archive that a node tries to read, for each
process. A backup makes one more request after a failed read.

**Tests.** `tests/backup/test_bucket_store.py`, `tests/archives/tier/test_unreadable_objects.py`.
