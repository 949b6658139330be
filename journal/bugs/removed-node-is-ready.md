# A removed node passed its readiness check

**Found by** an independent tester (a model).

**How it showed.** A paused node was removed. After it resumed, `/readyz` answered 200, although it counts toward no quorum.

**Cause.** The check did not read the node's own membership.

**Fix.** It gives 503 until the node restarts, by which it rejoins.

**Cost.** None for members.

**Test.** `test_removed_node_is_not_ready_until_it_restarts` in `tests/reconciliation/test_readiness.py`.

**Later.** The check came last, so a removed node whose replica had restarted, and then waits, reported only that its replica did not answer. It now precedes the checks of the replica's state.
