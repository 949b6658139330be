# A transient read error of a journal discarded every copy of the metadata

**Found by** an independent tester (a model), with a preloaded library for read errors. It was a regression of the fix for bad sectors.

**How it showed.** All nodes crashed during a write of `witness.sqlite3`, and could not read its journal for 8 s. All discarded their copy.

**Cause.** An unreadable journal was set aside at once. Without the rollback, the database failed its integrity check or its digest, which
is ordinary damage. So it bypassed the rule that only a start gives up an unreadable file, and only beside an intact majority.

**Fix.** The journal is set aside only if the database, opened without it, passes the integrity check, every checksum and its digest.
The integrity check alone misses a transaction that replaced rows in place. Otherwise the journal stays, and counts as an unreadable database.

**Cost.** One scan of the table for each such error. A node whose needed journal stays unreadable does not start while too many peers are down.

**Tests.** `test_unreadable_journal_of_an_interrupted_transaction_is_kept` and `test_start_reads_the_journal_of_a_marked_metadata_copy`.
