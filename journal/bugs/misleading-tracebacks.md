# Misleading tracebacks

Recorded by a model in [release-audit.md](../release-audit.md) and [fault-tests.md](../fault-tests.md).

**Fixed.** With `forkline-client` alone, `forkline.pool` raised "No module named 'numpy'", which suggests the wrong remedy. The error
now names the full package. `tests/client/test_deadlines.py` has the test.

A node logged `Fatal error on SSL protocol` if a hedged request to etcd was cancelled in the loop iteration that ended its TLS handshake: uvloop closed the socket,
and then wrote the last handshake message. The node now omits that report. `tests/metadata/test_member_connections.py` has the test.

A stopping node could log `Executor shutdown has been called` or `Session is closed` for a peer's request. Each process now ends all its tasks before it closes
its context. 18 stops under load did not show the bug, so `tests/node/test_roles.py` forces the order.
