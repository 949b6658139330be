# Behind one URL, every retry after a 503 reached the same node

**Found by** an independent tester (a model).

**How it showed.** One node was cut off from its peers, and the load balancer sent new connections to the other two. `get_run` and `create_run` failed after 30 s with that node's "no quorum".

**Cause.** The client kept the connection after a 503, and a name's first address stayed first.

**Fix.** A client with one URL replaces its connections if a request still gets 503 after 3 s. An address whose last reply was 503 is dialed last. The tester's twelve calls now take 1.9 to 5.9 s.

**Not chosen.** Closing the connection after every 503 would fail over at once. But while all nodes answer 503, every retry of every sandbox would cost a [TLS handshake](../tls-overload.md).

**Cost.** During such an outage, a client with one URL replaces its connections once in 8 to 12 s. The load of those handshakes was not measured.

**Tests.** `test_only_a_client_with_one_url_reconnects_after_503_and_only_once` and `test_address_that_answers_503_does_not_hide_the_second` in `tests/client/test_dialing.py`.

**A correction.** A second independent tester (a model) delayed that node's replies by 0.6 s, and 5 of 30 calls still failed. A 503 after the hedge delay belongs to no round, and only a failed round
replaced the connections. Now every overdue 503 does, and none of the 30 fails. The test is `test_503_that_ends_no_round_replaces_the_connection`.
