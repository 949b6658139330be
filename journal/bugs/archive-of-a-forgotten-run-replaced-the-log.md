# The archive of a forgotten run replaced a new run's log

**Found by** an independent tester (a model), on real nodes. Release 0.5.0 has it too.

**How it showed.** Old files were copied over newer directories, which kept the archives of a later run. A new run with that ID sealed with the right result. Then every export got 503, and its record was on no disk.

**Cause.** A replica took any unmarked file under a stream's name for its archive. It confirmed the stream as archived, and dropped the batches. Only the first read compared the digest.

**Fix.** A replica verifies an archive that an earlier process installed before it confirms a closed stream, drops a stream's batches, or skips a restore's upload. A file with another digest is marked as damaged, and replaced.
This needs no evidence of a restore, unlike the [marks at a start](new-run-contains-records-of-later-files.md).

**Cost.** After a restart, a replica reads the archives of closed streams, and of archived ones whose batches its log still has, once each.

**A replica that had missed the whole new run** kept the old file, and the status passed. An independent tester (a model) then lost the run with the other two disks. Creation tags had widened that gap, because the forgotten batches no longer caused a verification.
A node whose complete copy of the metadata first stores a run now marks that run's existing files, so each counts only after a check against its digest (`test_forgotten_archives.py`). A tag in the file's name was not chosen, because it changes every new archive's name.

**Limit.** If that copy of the metadata is itself being refilled when the new run arrives, the old file stays until a read or a scrub compares it.

**Test.** `test_archive_of_a_forgotten_run_does_not_replace_the_log` in `tests/replication/recovery/test_later_files.py`.
