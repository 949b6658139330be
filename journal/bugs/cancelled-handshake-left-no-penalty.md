# With TLS, a read waited at a paused first address

**Found by** an independent tester (a model), as the remainder of an [earlier fix](paused-first-address-failed-a-read.md).

**How it showed.** One `https://` name had three addresses, and the client had made a call. After its node was paused, results, exports and gates failed at their deadline.

**Cause.** A probe that times out is cancelled within `start_tls`, which closes the transport. The connection then no longer counted as silent, so every probe dialed the same address.

**Fix.** A handshake that fails or is cancelled after `failover_seconds` moves its address to the end of the order. The tester's ten calls now take 3.3 to 4.6 s.

**Cost.** None is known.

**Test.** `test_address_of_a_cancelled_handshake_is_tried_last` in `tests/client/test_dialing.py`.
