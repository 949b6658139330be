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
| All nodes gave up an unreadable `witness.sqlite3` or `identity.json`, and needed `accept-loss` after a fault of 12 s | Only a start gives such a file up, and only if the other nodes are an intact quorum |
| Archives that were unreadable on all nodes stayed marked until the next scrub | A marked file is verified again after 10 s, and then at doubling intervals |
| A replica that cannot read a part replied "absent", and with one that lacked it, made a majority | It replies `unavailable` |

**Cost.** Each read of a bad page takes about 1 s before the failover. A bad sector in the log restarts the replica once. A node with an unreadable
`identity.json` or `witness.sqlite3` does not start while etcd or too many of its peers are down, or if it has no peers; its error names the file.

**Tests.** `tests/replication/disks/test_unreadable_pages.py`, `tests/storage/test_read_errors.py`, `test_only_a_lasting_read_error_is_damage`, and
the simulator's faults `add_bad_sector` and `fail_reads`.
