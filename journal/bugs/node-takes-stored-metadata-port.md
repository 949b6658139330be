# A node of a local cluster could get the port of its metadata store

**Found by** the test suite: once, the upgraded cluster of 0.1.0 failed to start with "Address already in use".

**Cause.** With `--base-port 0`, the nodes reserved free ports first, and one got the port that `layout.json` stored for the metadata.
A reservation does not keep a socket that names the port from listening on it, so the store took it, and the node failed.

**Fix.** Free ports are reserved after the store has its own. The fixtures' stored ports are cleared too, since they could equal a port
that a concurrent test has reserved.

**Test.** `tests/node/test_local_cluster.py`.
