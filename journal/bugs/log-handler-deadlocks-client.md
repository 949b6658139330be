# A log handler deadlocked the blocking client

- **Found by** an independent tester (a model), before the release of 0.4.0.
- **Symptom.** While a log handler called a `Client`, another thread's `get_result` got 503 and stayed blocked past its deadline.
- **Cause.** The retry warning ran the handlers on the loop thread, which waited for a handler's lock while its holder waited
  for the loop. The records of `asyncio` took the same path.
- **Fix.** A filter on each logger that the loop thread uses queues its records for `LogThread`. Logging in the calling
  thread was rejected: a blocked handler would delay the call past its deadline.
- **Cost.** One more daemon thread. A handler that blocks also blocks the exit of the process, because `logging.shutdown` waits for its lock; an independent tester (a model) found that, and it is open.
- **Tests.** The two `log_handler` tests in `tests/client/test_client_hangs.py`.
