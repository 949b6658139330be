# The replacement of a hung node was never dialed

**Found by** an independent tester (a model).

**How it showed.** A node was paused and started again elsewhere. Its peers showed it as unreachable for good, so the
next single fault stopped the cluster.

**Cause.** `Peers` dialed again only after a connection had failed. The hung process's kernel answered the keepalives.

**Fix.** `NodeDirectory` reports each changed entry, and `Peers` ends the connections to addresses that the node no
longer has. A connection whose calls time out after 5 s without a received byte gets no further call.

**Rejected.** Aborting a silent connection: a reducer can be silent during a long round, whose call would be lost. The
connection closes after its last call instead.

**Cost.** A paused peer receives a new connection attempt every 3 s.

**Test.** `tests/rpc/test_peers.py`.
