# After a return to old files, a new run contained records that it was never sent

**Found by** an independent tester (a model). The manual had only warned against the step.

**How it showed.** Copies of a stopped cluster's directories and store were put over the newer files. A run that was then created with the ID of a later, forgotten run sealed with 6 records instead of 1.

**Cause.** The later log segments and archives remained. The restored store did not know their streams, so the new run got the same stream ID.

| Option | Outcome |
|---|---|
| A random part in every stream ID | It would change the names of files and objects, and late streams that two histories open under one ID would no longer merge. The second fix avoids both |
| Salvage every stream that the store does not list | Not built. The store may be the wrong one, and a node that is down during the creation would miss the moment |
| Refuse to start | Not built. The files show exactly what to omit |
| Set aside what a final checkpoint does not list | Chosen |

**Fix.** A start acts if its checkpoint, its copy of the metadata and the store are all at one clean stop, and a marker or a segment's number shows later writes. It moves the unlisted segments to `later-log/`, and restarts.
Archives of streams that its metadata does not show as final are marked as damaged, so each counts only after a check against a stream's digest. Nothing is deleted.

A segment's number alone is no evidence, because the numbers of freed segments are used again. Nor is the disk's own checkpoint: the machine's memory also makes it final after a crash, with later segments that hold acknowledged records.

The first fix took only the store's checkpoint as proof of a clean stop, so it missed a copy for which etcd had stopped before the nodes. Another tester found that.
The disk's checkpoint now records whether its process closed the log, and that counts beside a stored checkpoint of the same epoch and process. Earlier releases did not record it.

**Cost.** Two more reads of the store at some starts. Such a start reads every run of the node, and restarts once.

**Second fix.** That evidence lasts for one start, so it did not help if an earlier release started first, as in a downgrade, or if the copy was not of a clean stop.
Every new stream ID now ends in a tag of nine digits, a hash of the time at which its run's first stream was opened. All streams of one run have the same tag in every history, so late streams still merge.
Files, objects and placement use the ID without the tag: an archive already counts only with its stream's digest. Once the run ID is used again, the forgotten batches move to `salvaged/`.
The first fix stays, because it also removes the later records of runs that the old store knows.

The tag adds 10 bytes to each stream in etcd, to each batch in a log, and to each part ID. A run that an earlier release creates on such a directory still gets the records.

**Tests.** `test_later_files.py` and `test_overwritten_directories.py` in `tests/replication/recovery`, and `test_copy_of_a_cluster_over_its_newer_files_has_no_later_records` in `tests/cluster/test_restored_files.py`.
