# A backup waited for a paused node

**Found by** an independent tester (a model).

**How it showed.** One node was paused, and the other two answered 503 for a run whose roster was unfinished. `cluster backup`
ignored `--timeout`, and waited for the 300 s of a reduce.

**Cause.** `unavailable_timeout_seconds` waits for every node that has not yet refused the request, because it may be working on it.
A paused node never refuses.

**Fix.** It does not wait for a node that has failed a probe since its attempt began.

**Cost.** None.

**Test.** `test_request_does_not_wait_for_a_paused_node` in `tests/client/test_deadlines.py`.
