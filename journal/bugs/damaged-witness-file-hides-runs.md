# Damage to the witness table's files hid runs from a recovery

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** etcd and one disk of three were lost, and the third node had missed some seals. With one flipped bit in the remaining
node's `witness.sqlite3-wal`, the recovery succeeded, one sealed run got 404, and another was sealed again with 10 of 100 records. With
one flipped bit in a key of the table's index, three of 20 runs got 404, although a scrub had passed.

**Cause.** Rows have checksums, but neither fault returns a damaged row. SQLite takes a damaged frame for the end of its WAL, and opens an
earlier state. A key that is out of order ends a range scan early.

**Fix.** The table uses a rollback journal, so each commit is in the database file itself. A node runs SQLite's `integrity_check` before it
joins a recovery or adopts its result, and in each scrub. A table that fails is renamed, and counts as empty.

**Cost.** A commit took 1.2 ms instead of 0.7 ms (medians of 200, on a busy machine). The check took 1.6 s for a synthetic table of 100,000 runs
(427 MB, in the page cache), and the node stores no metadata meanwhile. Damage to the WAL of a killed 0.3.0 is still not detected at the upgrade.

**Tests.** `test_damage_beside_the_database_file_undoes_no_commit` and `test_index_that_hides_a_row_fails_the_verification` in
`tests/storage/test_sorted_table.py`.
