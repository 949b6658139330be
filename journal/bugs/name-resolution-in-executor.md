# Name resolution blocked failover, and failed after the main thread had returned

Found by two independent testers (models).

**Symptom.** With one unanswered host name, calls to a healthy node failed, and a command with `--timeout 2` exited after 29 s.
In a thread that outlived the main thread, or in an `atexit` handler, any host name raised `RuntimeError`.

**Cause.** Each connection started a lookup in asyncio's default executor. Hung lookups filled it, the exit joined its threads, and
Python shuts it down before it joins other threads.

**Fix.** A connection pool has one lookup in flight for each host, on a daemon thread.

**Cost.** A thread's start for each lookup.

**Tests.** `tests/client/test_deadlines.py`.
