# A scrub reported success although a node never received it

**Found by** an independent tester (a model), on real processes.

**How it showed.** `cluster scrub` exited with 0 while one node restarted. That node's archive stayed corrupt, and the status passed.

**Cause.** The request was broadcast, and the replies were ignored.

**Fix.** The request gets 503 and names the silent nodes. Clients repeat it, so a node that returns in time is scrubbed.

**Cost.** The command fails while a node is down, and its repetitions make the other nodes scrub more than once.

**Test.** `test_scrub_fails_while_a_node_does_not_answer` in `tests/reconciliation/test_redundancy_check.py`.
