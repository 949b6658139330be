# A damaged index page omits runs from lists

**Found by** an independent tester (a model), on real processes.

**Symptom.** Node c had a full disk, so it lacked the copies of new runs. One bit flipped in the cell count of an index page
of the running node a. With all nodes up, lists answered 200 with 64 of 80 sealed runs, and a logged nothing.

**Cause.** `SqliteTable` detected a hidden key only in a lookup of that key, and only if it had a value. A list scans ranges of
empty entries. In the quorum of a and c, neither node named the runs.

**Fix.** The pass after each start stores a digest in memory for every 50 rows, and writes update those. A scan also reads the ranges
that cover it, and compares their digests. So it reads its rows twice, and about 50 more; so does a lookup of an absent key.
Only a scan splits a range that has grown. The first one after many writes to a range, as on a replaced disk, reads all of it
while writes wait: 1.3 s and about 200 MiB for a million rows, in one trial.

**Limit.** A scan is not checked until that pass has reached its keys. The pass then finds the damage. Refusing lists until then
would make each restart an outage that grows with the number of runs. `tests/known_issues/test_unverified_index.py` shows the limit.

**Test.** `test_damaged_header_of_an_index_page_shortens_no_scan` in `tests/storage/test_sorted_table.py`.
