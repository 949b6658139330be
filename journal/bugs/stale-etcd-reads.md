# Stale reads from a paused etcd member

**Found by** etcd's maintainers ([etcd-io/etcd#20418](https://github.com/etcd-io/etcd/issues/20418)). It was never observed with Forkline, and is
shown here only against a mock member.

**How it showed.** A linearizable read can miss a completed write after a member's pause. A replica that starts could so miss a fence.

**Cause.** etcd answers a range, and a txn of ranges, after a `ReadIndex` round, which had races. `Endpoints` rejected only a reply
that was older than one which the same process had seen.

**Fix.** By etcd's source (`IsTxnReadonly`), a txn enters the Raft log if either branch has anything but a range. Each batch of reads is now a txn
without comparisons whose failure branch deletes a key. That branch never runs, so the revision stays, and a deletion costs no quota (`costTxn`).
An unbounded range would block the log's later entries. It follows such a txn instead, whose revision is the minimum that `Endpoints` accepts.

etcd 3.4.16 refuses every txn past its quota, which already kept nodes from starting. A refused read now starts the compaction, as a refused write does.

**Cost.** Every read waits for an fsync of etcd, and an unbounded range takes two requests. On one member of etcd 3.4.23, on a busy
machine, 500 sequential reads added 500 Raft entries and no revision. Their median rose from 1.0 ms to 4.1 to 4.3 ms (three alternating trials).

**Test.** `tests/metadata/test_etcd_members.py`.
