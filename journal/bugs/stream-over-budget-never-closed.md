# A drain made a run above the memory budget unreadable

**Found by** an independent tester (a model).

**Symptom.** After a drain or a removal, the run's export got 413, backups failed, and the drain never ended.

**Cause.** Closing the evacuated stream took its count and digest from an index, which did not fit.

**Fix.** If no index fits, counts, record IDs and worker IDs come from the stored records.

**Test.** `test_stream_that_fits_no_index_can_be_closed` in `tests/reduce/memory/test_runs_over_budget.py`.
