# A log handler deadlocked the blocking client

- **Found by** an independent tester (a model), before the release of 0.4.0.
- **Symptom.** While a log handler called a `Client`, another thread's `get_result` got 503 and stayed blocked past its deadline.
- **Cause.** The retry warning ran the handlers on the loop thread, which waited for a handler's lock while its holder waited
  for the loop. The records of `asyncio` took the same path.
- **Fix.** A filter on each logger that the loop thread uses queues its records for `LogThread`. Logging in the calling
  thread was rejected: a blocked handler would delay the call past its deadline.
- **Cost.** One more daemon thread.
- **No bug of the client.** An independent tester (a model) found that a handler which never returns blocks the exit of the process. A program that imports only
  `logging` and `threading` hangs in the same way, because `logging.shutdown` waits for the handler's lock. Only logging nothing would avoid that, so
  the expected failure for it was removed.
- **Tests.** The two `log_handler` tests in `tests/client/test_deadlines.py`.
