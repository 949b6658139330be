# Readiness counted a peer's batches before they were written

**Found by** the simulator, in seed 300010307.

**How it showed.** A held a record that B lacked, and C was recovering on an empty disk. B passed its probe just after C had fetched the record, and before C had written it.

**Cause.** A replica's report of its copies listed its batches from memory. Every other listing waits for the log. With a stalled disk, the window has no limit.

**Fix.** A report that lists batches in place of an archive waits for the log too.

**Cost.** Up to one fsync for such a report. A replica whose disk stalls then gives none, and its peers stay unready while they lack records of that stream.

**Test.** `test_batch_that_a_new_disk_has_yet_to_write_is_no_second_copy` in `tests/reconciliation/test_readiness.py`.
