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

## Before the verification

That fix left the time from a start to the end of its pass, because refusing lists until then "would make each restart an outage". An independent reviewer (a model)
found that too strong: one restarted node leaves a majority. On real processes, with a's index damaged while it was stopped, c full and b paused, lists
answered 200 with 201 of 300 runs. A backup takes its runs from such a list. The reviewer also found that the first pass over a table of an earlier release, which has no digest, accepted a damaged index.

**Fix.** A node answers lists only after its pass, as it already did for reads without etcd. The same script now gets 503, and all 300 runs without the damage.
A pass without a digest ends with SQLite's integrity check.

**Cost.** After a restart of a majority of a home group, or of one node while another is down, lists and backups wait for the pass. For a synthetic table of 50,000 runs in the page cache,
it took 1.4 to 2.5 s on a busy machine. The integrity check took 0.7 s, during which the node stores no metadata; it runs at the upgrade.

**Tests.** `test_damaged_header_of_an_index_page_shortens_no_scan` and `test_first_verification_finds_rows_that_an_index_page_hides` in `tests/storage/test_sorted_table.py`;
`tests/simulator/test_unverified_tables.py`.
