# A slow iterable let the batches of `AsyncClient.submit_many` expire

Found by an independent tester (a model).

**Symptom.** With a source that took 33 s to fill a batch, the call raised `UnreachableError` on a healthy cluster, and stored nothing.

**Cause.** The iterable blocks the event loop, while the deadline of the previous batch runs.

**Fix.** Time in the iterable or in `on_progress` is added to the deadlines of that call's batches. After a slow batch, the call also
waits for the acknowledgements before it reads on. That wait alone would not cover a source that suddenly stalls, and a thread for the
iterable would break sources that belong to one thread, such as an SQLite cursor.

**Cost.** A source that takes over 1 s for a batch has one batch in flight.

**Test.** `tests/client/test_deadlines.py`.
