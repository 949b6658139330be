# With TLS, half-open connections outlasted an outage

**Found by** an independent tester (a model), on real nodes.

**How it showed.** After a power loss of 14 s, 5 to 7 of 48 calls ended over 6 s after the cluster's return. The manual promises 5 s.

**Cause.** A cancelled probe was charged to the budget of handshakes although TCP had never connected. When the nodes returned, the client could afford neither a probe nor a new attempt.

**Fix.** Only a connection that TCP has accepted is charged, and a request whose attempts are all lost may connect without the budget. The last of the 48 calls then ended after 3.2 s.

**Cost.** None is known.

**Test.** `test_cancelled_connection_is_charged_only_if_tcp_has_connected` in `tests/client/test_handshake_budget.py`.
