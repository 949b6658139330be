# Unread acknowledgements grew an ingress without bound

Found by an independent tester (a model).

**Symptom.** With a submit token, 200 connections each sent 100,000 copies of a record, 10 KB as gzip, and did not read the reply.
One ingress grew by 1,310 MiB under a node's budget of 512 MiB, and other runs' reads got 429.

**Cause.** The budget for unread responses refused only replies to GET. A submission has taken effect by then, so it cannot get a 429.

**Fix.** Replies to other methods get half of that budget. Past it, the ingress resets the newest connection of the run that holds the
most; its client sees an unknown outcome and retries. Two related leaks are closed: a partly sent reply was retained whole but charged
only for its remainder, and the kernel queued megabytes for each connection, which `TCP_NOTSENT_LOWAT` now limits.

**Rejected.** Refusing large submissions while the budget is spent would let one run block all others. Resetting the oldest connection
could keep slow but honest readers from ever finishing.

**Cost.** One copy of the remainder of a reply that does not fit the socket.

**Test.** `tests/server/test_run_isolation.py`.
