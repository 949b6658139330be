# A node gave up its unreadable identity file while a peer was recovering

**Found by** an independent tester (a model), with a preloaded library for read errors. It was a regression of the fix for bad sectors.

**How it showed.** One node was repairing its log on a new disk when a second had a transient read error of `identity.json`. The second set the
file aside, and so counted as damaged too. After one interruption of the repair, open runs were blocked until `accept-loss`.

**Cause.** A peer counted as intact once it had its copy of the metadata, which precedes the recovery of its records.

**Fix.** The peer must also have caught up, and have no recovering run.

**Cost.** A node with a lasting read error of such a file starts only after its peers have caught up. If a peer waits for data that only this node
has, an operator must move the file out of the directory, as the error says.

**Test.** `test_unreadable_identity_file_is_kept_while_a_replaced_peer_recovers`.
