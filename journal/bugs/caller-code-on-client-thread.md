# The caller's code deadlocked the client's thread

Found by an independent tester (a model).

**Symptom.** Every `Client` of a process blocked for good after `create_run` with a roster generator that used a client, or after the
garbage collector ended a `with Client()` block.

**Cause.** Both ran on the shared event loop's thread, and waited there for that loop.

**Fix.** The blocking client converts all arguments to built-in types, and encodes a record, in the calling thread. The collector can
run on any thread, so on the loop's own `close` does not wait and any other call raises. Elsewhere `close` waits at most 2 s, because
the interrupted thread may hold a lock that the loop needs.

**Cost.** A finalizer that calls a client can get `InvalidRequestError`.

**Tests.** `tests/client/test_deadlines.py`.
