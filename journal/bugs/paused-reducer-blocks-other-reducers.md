# A paused reducer blocked the other reducers of its node

**Found by** an independent tester (a model), with SIGSTOP during a read that builds an index.

**How it showed.** A read and a seal of another run on the same node had no reply for the whole pause, with all three nodes up.

**Cause.** The reducers of a node share one limit for their builds. The stopped one never released its share, and the waiting one answered pings.

**Fix.** Each reducer increments a shared counter twice a second. A build that waits for a reducer whose counter has not changed for 5 s fails with
`unavailable`, and the next replica computes the call. Ignoring the stopped reducer's share would have exceeded the memory budget once it continued.

**Cost.** The first such call waits 5 s. With one replica it gets 503, and no longer waits for the end of the pause.

**Test.** `test_admission_waits_only_for_a_running_reducer`.
