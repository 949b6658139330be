# `submit_many` returned the IDs of records that it never committed

**Found by** an independent tester (a model), on real processes and without a fault.

**How it showed.** An iterator yielded over 1 MB of one worker, a little of others, and over 1 MB of the first again. The call returned 51 IDs, and the run
held 32 records, in 11 to 13 of 16 calls. Other calls raised `KeyError`. `runs amend --add-late` and a `Partial` take the same path.

**Cause.** The window found a transaction by its worker's ID, and removed that entry only when all parts had been staged. The first parts of the worker's second
transaction joined the first meanwhile. Its commit named only the parts that had replies, and its outcome acknowledged all of them.

**Fix.** A transaction is closed when its last part is added, and each task holds its own transaction. A commit takes the ID of every part by index, so a part
without a reply cannot be skipped.

**Cost.** None.

**Test.** `test_call_acknowledges_only_committed_records` in `tests/client/test_worker_requests.py` draws workers, sizes, encodings and the order of replies. The
earlier test had six fixed sequences and one order.
