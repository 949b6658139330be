# `close` during a TLS handshake raised `AttributeError` in a concurrent call

**Found by** an independent tester (a model).

**How it showed.** A call that was connecting raised `AttributeError` when another task closed the client. A probe logged it.

**Cause.** `start_tls` of asyncio returns `None` for a transport that was aborted, and the connection stored that as its transport.

**Fix.** The handshake raises `ConnectionError`, as any other use of a closed connection does.

**Cost.** None.

**Test.** `test_handshake_of_an_aborted_connection_raises_a_connection_error` in `tests/client/test_dialing.py`.
