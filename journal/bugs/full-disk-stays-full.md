# A full disk stayed full, or was filled again

**Found by** an independent tester (a model), on real processes. The last three rows were found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| Deleting two of three concurrent runs freed nothing | Only segments that were at most a quarter live were compacted | Below twice the reserve, compact the sparsest segment with 2% or more of dropped bytes, one for each checkpoint, if its copy fits |
| An archive that did not fit filled the disk again and again | Space was checked only before a build, and every retry built again | Check before each write. Retry when free space has grown by an eighth of the reserve, or after 10 minutes |
| Without free inodes, every replica crashed at each start | Only bytes were counted, and `ENOSPC` from an archive's file ended the process | Inodes limit the free bytes, and that error is `storage_full` |
| Rotating a segment on a full disk ended the replica | Its index had to be written | Omit the index; a start scans the segment |
| A short write of a checkpoint ended the replica | The error had no errno | Continue the write, so that the kernel reports one |
| A drain gave an archive to a full node, and waited | The choice ignored free space | Ask the chosen node first |

**Rejected.** Requiring room for a stream's whole size before a build would refuse the archives that compress well, and those free the disk.
Comparing live bytes with a segment's file size would copy segments of tiny batches forever, because of their tables.

**Cost.** Near the reserve, compaction can write 49 bytes to free one. A build that does not fit still takes the disk into its reserve
once for each attempt. An archive waits for its missing copy while all other nodes are below their reserves.

**Limits that remain.** Each needs a disk below the last eighth of its reserve, or a reserve well under the default.

- Compaction needs room for the live part of one segment, up to 64 MiB. [Ballast](deletion-frees-no-space.md) now holds it.
- A read, export or seal of an open run gets 507 if it must copy records to such a disk to have them on a majority. The guarantees say so.
  Without the copy, a later read could lack a record that this one returned, which would break one of them.

**Tests.** `tests/replication/test_full_disks.py`, `tests/reduce/test_archive_builder.py`, `tests/storage/test_batch_store.py` and
`tests/node/test_system_errors.py`.
