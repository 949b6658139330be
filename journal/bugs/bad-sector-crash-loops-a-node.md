# A bad sector crash-looped a node, and failed commits and drains

**Found by** an independent tester (a model), with a preloaded library for bad sectors, and with ext4 on a thinly provisioned device.

**How it showed.** An unreadable first page of a segment, an index or a checkpoint slot ended every start, about 20 times a minute. So did the
pages that a failed fsync had left unreadable. While the node ran, such a page gave commits a 500, and kept a drain asking the same peer.

**Cause.** `EIO` escaped from every read. It was assumed to be transient, and peers saw it as an internal error, which causes no failover.

**Fix.** `storage/read_errors.py` has one rule. A page that fails 8 retries in about 1 s, while the device still reads the identity file or a
checkpoint slot, is read as zeros, and the checksums treat it as damage. If none of those files is readable, the error stands: a start fails before
it writes, and a peer gets `unavailable`. SQLite reports `EIO` as corruption or as an I/O error, depending on the page, so `sqlite_errors.py` checks
the files before the table is given up. An unreadable journal is set aside if the database is intact without it.

**What the simple version got wrong.** Zeros alone turn a transient error into a loss, because unlike a flipped bit, a page can become readable again.

| Case | Rule |
|---|---|
| A majority starts with unreadable pages, which later heal | A node that still lacks batches retries those pages, and restarts once one is readable |
| Compaction frees such a segment while a sealed run has no archive yet | The segment stays until the node has every batch or archive |
| A page that has healed makes up for a new bad one in the counts of a position | Counts never prove a segment with an unreadable page complete |
| That rule takes the tail of a failed fsync for damage at the second start | The position of a replayed segment omits an unreadable tail |
| A replica that cannot read a part replied "absent", and with one that lacked it, made a majority | It replies `unavailable` |

**Cost.** Each read of a bad page takes about 1 s before the failover. A bad sector in the log restarts the replica once. An unreadable page of
`identity.json` or `witness.sqlite3` counts as damage of the whole disk or copy even if it heals later, so on a majority at once it needs `accept-loss`.

**Tests.** `tests/replication/disks/test_unreadable_pages.py`, `tests/storage/test_read_errors.py`, `test_only_a_lasting_read_error_is_damage`, and
the simulator's faults `add_bad_sector` and `fail_reads`.
