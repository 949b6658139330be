# Running nodes missed a restore of etcd

**Found by** the simulator, for one anchor, and by reasoning for two.

**How it showed.** etcd was restored to before a run's creation, and delayed requests repeated the two newest commits at their revisions.
The status passed until someone requested the lost run, so an operator could have retired the last disks that knew it.

**Cause.** A store with a node's newest writes was taken to have all earlier ones. A delayed commit compares only its own run.

**Fix.** `TokenChain` commits a random key on the condition of the previous one and of the changed runs' entries. Repeated on a restored
store, that commit succeeds only if it is true there too.

| Option | Outcome |
|---|---|
| A token before each write of the disk | Not built. Every confirmation would wait for another commit, which any concurrent change fails |
| Tokens in the background, with an index of uncovered copies on the disk | Chosen. A vote on the whole store compares those few copies directly |
| A missing token marks the store as stale | No. An old disk, or a snapshot that lacks only the token, would stop the cluster. The node compares all its copies instead |
| Refuse every such vote while thousands of copies are uncovered | Built, and narrowed to handoffs: with 30,000 runs to copy, a list failed for 30 s. A list then relied on the anchors and the last token, and could show an old pin |
| During such a backlog, a list's final audit compares the copies of the runs that it has read | Chosen. It costs each node one read of etcd for each of those runs, and nothing without a backlog |
| Compare values, not revisions | No. One member's damaged value would make etcd's members decide the txn differently. Another value at a covered revision leaves a notification, for which the poller now reads etcd |

**Cost.** Each node commits once for 100 changed runs, and at least twice a second while runs change; an idle node reads one more key in its poll.
After an upgrade or a recovery, a node reads all its runs from etcd once, in the background. After a lost token it is not ready, and votes
in no list, until it has done so.

**Test.** `tests/replication/witness/test_token_chain.py`. On real processes, with a proxy that repeats the commits, three nodes of 0.3.0 stayed ready; now none does.
