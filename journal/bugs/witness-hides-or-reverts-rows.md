# A node's copy of the metadata could hide or revert a deletion

**Found by** an independent tester (a model).

**How it showed.** Node c had no link to etcd, and missed a deletion or a pin. After either fault on node a, c served the earlier value with 200.

| Fault in a's `witness.sqlite3` | Cause |
|---|---|
| One flipped bit in a key of SQLite's index | The search missed the tombstone, and a voted "no copy". Checksums covered only the rows that a search returned |
| Old files copied back under the running node, one more write, and a restart | Under its exclusive lock, SQLite wrote the current header among old pages. The start compared only the header's write count |

**Fix.** `SqliteTable` keeps a 31-bit XOR of all row checksums in SQLite's `user_version`, in each transaction.

- Each start, scrub and recovery compares the rows with it, in pages between which writes continue. A node answers no read
  during an outage of etcd before that pass has ended. A file of an earlier release gets its digest from the first pass.
- Each operation compares the digest in the file with that in memory, which shows an overwritten file at once.
- A search without a result verifies the two rows between which it ended. A key that has misdirected it is one of them.

Of 720 single flipped bits in an index page, 430 gave a wrong read before. Now 8 do, all in the page's header, and the pass finds all 8.

Such a bit can also flip after the pass. So the process keeps an 8-byte hash of each key with a value that a pass or a write has seen, and a
search that misses such a key is damage.

**Rejected.** Not counting "no copy" as a vote: a node without etcd has no copy of any newer run, and would stop counting for those.
SQLite's `integrity_check` at the start: it passes old pages that are well formed, and blocks all writes while it runs.

**Cost.** In one measurement on a loaded machine, with 100,000 rows of 20,000 runs: the pass took 0.5 s of CPU time, a write 0.71 ms
instead of 0.63, and a search for an absent key 25 µs instead of 9. An overwritten file is renamed as damaged, so the node votes as an empty disk does.

**Test.** `tests/storage/test_sorted_table.py`, and `tests/cluster/test_damaged_disks.py`.
