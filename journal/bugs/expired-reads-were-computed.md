# A reducer computed reads after their deadlines

**Found by** a developer (a model), in the [trials of gray failures](../gray-failures.md), where a backlog outlasted its fault.

**Cause.** A reducer never learned that a call had timed out or lost to its hedge.

**Fix.** The caller says so with an empty frame, or by closing the connection. An operation leaves its queue uncomputed if none of the
calls that share it still waits. After 300 explanations with a deadline of 4 s, the reducers use 0.01 cores 4 to 7 s after the last
reply; those of 0.3.0 use 0.91. The trials on separate machines were not repeated.

**Rejected.** Cancelling running work: a seal that takes longer than the deadline would never end. Judging a merged poll by its oldest
caller: that one is always about to expire, so the run would starve. Dropping a read when its HTTP client closes: a client that only
shuts down its sending side looks the same.

**Not a bug: clients that retry at once.** 12,000 connections retried for 20 s against one ingress process on one core. All 848,991
requests got 200 or 429, the slowest in 0.9 s. The next submission took 8 ms, and a read of a flooded run 0.56 s. TLS was not tried.

**Tests.** `test_backlog_of_expired_reads_ends_with_its_cause` in `tests/reduce/memory/test_reducer_budgets.py`, and `test_memory_admission.py`.
