# `test_expired_calls_are_never_sent` failed now and then

**Found by** an independent tester (a model), on a loaded machine.

**Symptom.** Six of 100 queued calls were sent, where the test expects three.

**Cause.** The test assumed that all calls start within 50 ms. After a longer pause of the process, the later calls have time left when the
first expire, and the client rightly sends them. An injected pause of 0.3 s makes the test fail.

**Fix.** The test sets the deadlines 0.4 ms apart. Its assertions are unchanged. It passes with the pause, and fails if the queue ignores
`latest_start`, which the earlier version missed in a single trial.
