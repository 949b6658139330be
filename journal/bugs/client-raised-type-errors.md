# The client raised errors that were no `ForklineError`

**Found by** an independent tester (a model).

**How it showed.** Arguments of the wrong type raised `TypeError` or `AttributeError`. Where Python starts no thread, as 3.12 at its exit, a first call inside an event loop raised `RuntimeError`.

**Cause.** Some arguments were used before any check. Without a thread, the client runs its loop in the caller's thread, which asyncio refuses while another loop is set as running.

**Fix.** Every argument of the constructor and of the documented methods is checked. The caller's loop, which the call blocks anyway, is unset for the call.

**Tests.** `tests/client/test_argument_types.py` gives every argument eleven wrong values. `test_first_call_works_inside_an_event_loop_at_exit` in `tests/client/test_process_lifetime.py`.
