# One wrong clock closed every late stream at once

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one node's clock two days behind, each late record got a stream of its own. The nth stream has 1 / (n (n + 1)) of the quota,
so late records got 413 far below it. After 267 streams, a run with large labels passed etcd's request limit.

**Cause.** A replica subtracted the opening node's wall clock from its own to get a stream's age.

**Fix.** The age is the time for which the replica process has known the stream, on its monotonic clock.

**Cost.** A restart begins that count again, so a late stream can stay in the log for longer. A run that 0.3.0 has given many late streams keeps them,
and its smaller quota.

**Test.** `tests/service/test_submissions.py`.
