# Misleading tracebacks

Recorded by a model in [release-audit.md](../release-audit.md) and [fault-tests.md](../fault-tests.md).

**Fixed.** With `forkline-client` alone, `forkline.pool` raised "No module named 'numpy'", which suggests the wrong remedy. The error
now names the full package. `tests/client/test_client_hangs.py` has the test.

**Left.** A stopping node can log `Executor shutdown has been called` or `Session is closed` for a peer's request, and uvloop can log a
TLS handshake that a hedge has cancelled. Neither breaks a promise: the peer fails over as from any stopped node, and the hedged call
has its reply from another connection.
