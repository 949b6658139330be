# An ordinary move logged its archive as missing

**Found by** an independent tester (a model).

**How it showed.** During a drain, a node that had just copied an archive warned "the archive of run X is missing", and the status counted it.

**Cause.** The entry was cleared only when a whole job succeeded, and the job fails while the move's next step waits for another node.

**Fix.** A failed job computes the entry again.

**Cost.** None.

**Test.** `test_node_that_has_copied_an_archive_does_not_report_it_as_missing` in `tests/simulator/test_bounded_disks.py`.
