# A process that was forked during the first analysis call hung

**Found by** an independent tester (a model), on real nodes.

**How it showed.** 6 of 14 children were still in a call with a deadline of 3 s after 20 s.

**Cause.** Five methods imported modules on the client's thread. The child inherited a module's lock without the thread that releases it. The same mistake had been fixed for the TLS context, one site at a time.

**Fix.** Every such import holds the lock that delays `fork`, and a test calls every method with an import hook that checks it. The modules of `summarize_tests` and `export_scores` load Numba, so they are imported outside the event loop.

An export that a child continued used its parent's connection and selector. It now raises `UnavailableError` in the child, and goes on in the parent.

**Cost.** `fork` waits for an import in progress, once in a process.

**Tests.** `tests/client/test_process_lifetime.py`.
