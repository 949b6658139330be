# Three methods of the client failed once the main thread had returned

**Found by** an independent tester (a model), on real nodes.

**How it showed.** `create_run(roster=...)`, `summarize_tests` and `export_scores` raised `RuntimeError` in an `atexit` handler or a thread that outlived the main one.

**Cause.** `asyncio.to_thread` needs an executor, which Python has shut down by then.

**Fix.** They use daemon threads, as lookups do, and run in place if no thread can start. A check on Python 3.12.1, which starts no thread at that point, found that a process's first call failed there and the next one hung.
The calling thread now runs the event loop in that case.

Calling every method with bad input and bad replies found further errors that were no `ForklineError`: a failed temporary file, a malformed line of an export, a missing package in a client-only install, and
text that cannot be encoded. `request_id` and `upload_id` also reached the request unescaped. All now raise a `ForklineError`, or are escaped.

**Cost.** Without a thread of its own, the loop serves one blocking call at a time.

**Tests.** `tests/client/test_process_lifetime.py` calls every method in each of the three states. Also `tests/client/test_foreign_replies.py` and `tests/client/test_request_ids.py`.
