# The archive of a forgotten run replaced a new run's log

**Found by** an independent tester (a model), on real nodes. Release 0.5.0 has it too.

**How it showed.** Old files were copied over newer directories, which kept the archives of a later run. A new run with that ID sealed with the right result. Then every export got 503, and its record was on no disk.

**Cause.** A replica took any unmarked file under a stream's name for its archive. It confirmed the stream as archived, and dropped the batches. Only the first read compared the digest.

**Fix.** A replica verifies an archive that an earlier process installed before it confirms a closed stream, drops a stream's batches, or skips a restore's upload. A file with another digest is marked as damaged, and replaced.
This needs no evidence of a restore, unlike the [marks at a start](new-run-contains-records-of-later-files.md).

**Cost.** After a restart, a replica reads the archives of closed streams, and of archived ones whose batches its log still has, once each.

**A replica that had missed the whole new run** kept the old file, and the status passed. An independent tester (a model) then lost the run with the other two disks. Creation tags had widened that gap, because the forgotten batches no longer caused a verification.
The first repair marked a run's existing files when a complete copy of the metadata first stored that run. Another tester found that this missed a run that the old files already had as open. It also missed a copy that was being refilled.

Now one rule covers all three. Before a node's copy of the metadata stores a stream that it did not have as final with that digest, the node compares the digest with the last 32 bytes of the inherited file. Those are the footer's digest in every version of the format.
A file that differs, is unreadable, or belongs to an unfinished stream is marked as damaged, and counts only after a full verification. The copy is written after the mark, so no later start repeats the comparison.

| Option | Outcome |
|---|---|
| A tag in the file's name | Both seals of one run have the same tag |
| Mark every file of a stream that the copy has as open or lacks | A refilled copy, or an upgrade from 0.1.0, would make all of the node's archives unavailable until it has read them |
| Read every footer at every start | One more read for each archive before a node is ready |
| Read the footer when the copy learns of the seal | Chosen. An ordinary start reads nothing, and a refill reads 32 bytes of each archive |

**Tests.** `test_archive_of_a_forgotten_run_does_not_replace_the_log` in `test_later_files.py`, and `test_forgotten_archives.py`, in `tests/replication/recovery`; `tests/storage/test_archive_store.py`.
