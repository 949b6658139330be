# A scrub passed on a damaged disk

**Found by** independent testers (models), on real processes, one case on ext4 images.

**How it showed.** Damage that a passing scrub had left on one node after another added up to a majority.

| Damage | Why the scrub missed it | Afterwards |
|---|---|---|
| An archive, on the device | It read the page cache | No intact copy of 50 records |
| `witness.sqlite3` | It read SQLite's cache | Only reads, until `accept-loss` |
| That file, deleted | It checked the open descriptor, to which the node kept writing | The same |
| A table of the log | It compared batches with the checksums in memory | The open run got 503 |

**Fix.** A scrub reads each kind of file as the next start would, after evicting it from the page cache.

| File | Check | Repair |
|---|---|---|
| Archive | Checksums and digest, also before an upload and for a peer that is about to drop its copy | From a peer, as before |
| Segment and index | The start's scan, compared with the durable position | Compaction copies the live batches, and frees the segment |
| `witness.sqlite3` | Closed and opened again, then every entry. Each write also compares the path's inode with the descriptor's | Discarded and copied again, as before |
| Checkpoint slots | Both decode | Both are written from memory |
| Markers, `identity.json` | They exist; it has the bytes of the start | The identity is written in place, and the replica restarts |
| Summaries | Checksum, also before an upload | Removed, and rebuilt on demand |

The first idea for a damaged table was the existing repair of a damaged batch: restart, and scan. But a start that misses a table distrusts the whole disk. One scrub of two such nodes would then have
stopped a run whose batches were all intact and located in memory.

**Limits.** A device's own cache is not bypassed. SQLite's `integrity_check` is not run, because it would hold the table's lock for its whole duration, so the free list has [a check of its own](scrub-misses-a-used-page-in-the-free-list.md). The first fix omitted that, and a second tester (a model) showed that the scrub then replaced an intact cached trunk page by a damaged one.

**Cost.** A scrub and an upload read from the device. A scrub also reads the log's dead batches, with one segment of 64 MiB in memory. A write of the metadata copy makes two more `stat` calls.

**Tests.** `test_damage_does_not_accumulate_across_scrubs` in `tests/cluster/test_maintenance.py`, and the scrub tests in `tests/storage`, `tests/archives` and `tests/replication/disks/test_local_checkpoint.py`.
