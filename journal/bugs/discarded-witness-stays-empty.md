# A discarded copy of the metadata came back empty, and counted as complete

**Found by** an independent tester (a model), on real processes.

**How it showed.** One bit of a running node's `witness.sqlite3` was flipped under load. The node discarded the file and restarted, and the status
passed, but until its next scrub it had no copy of any older run. Once that had happened to each node, a recovery of the metadata lost sealed runs and deletions silently.

**Cause.** The next operation after `discard` opened a new file. A commit that had been waiting for etcd wrote its header there, with
`completeness="complete"` and the current write count, so the next start copied nothing. A read in flight could also vote "no copy".

**Fix.** A discarded `SqliteTable` refuses every operation.

**Cost.** None.

**Test.** `test_damage_is_reported_and_the_file_is_kept` in `tests/storage/test_sorted_table.py`.
