# An ordinary move logged its archive as missing

**Found by** an independent tester (a model).

**How it showed.** During a drain, a node that had just copied an archive warned "the archive of run X is missing", and the status counted it.

**Cause.** The entry was cleared only when a whole job succeeded, and the job fails while the move's next step waits for another node.

**Fix.** A failed job computes the entry again.

**Cost.** None.

**Test.** `test_node_that_has_copied_an_archive_does_not_report_it_as_missing` in `tests/replication/test_full_disks.py`.

## The warning also preceded the first copy

**Cause.** Any failure of a run's job logged the warning once a notification had assigned the node a stream, although the node had not tried to
copy it. In a run of several streams, the job for one stream's move fails while it waits for a peer.

**Fix.** Only a failure of the stream that the node lacks logs the warning, with that stream's error.

**Test.** `test_archive_is_logged_as_missing_only_after_its_copy_has_failed` in `tests/archives/test_archive_backoff.py`.
