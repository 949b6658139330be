# `runs submit` named the wrong invalid record

**Found by** an independent tester (a model).

**How it showed.** For a run with `auto_seal`, an error about record 1 said record 10.

**Cause.** The spool sorts records by worker, and the error had the sorted index.

**Fix.** The spool maps it back.

**Cost.** None.

**Test.** `test_spool_reports_an_invalid_record_by_its_index_in_the_input` in `tests/client/test_worker_requests.py`.
