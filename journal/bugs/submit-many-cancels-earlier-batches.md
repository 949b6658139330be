# `submit_many` abandoned earlier batches when its input raised

Found by an independent tester (a model).

**Symptom.** After the client rejected a record with a NaN estimate, one or two earlier batches were missing in 12 of 15 calls
of `AsyncClient` and 3 of 15 of `Client`. A caller who resumed at the failed batch lost them.

**Cause.** Every exception cancelled the batches in flight. That is right after a batch has failed, since replies are collected in
order and the others are later ones. When the iterable or `on_progress` raises, they are earlier ones.

**Fix.** Such an exception waits for the batches in flight. If one of them fails, its error is raised instead, as the earlier
failure. A cancellation or an interrupt still abandons them.

**Cost.** The exception can be delayed by one request deadline.

**Test.** `test_earlier_batches_are_stored_when_the_input_raises` in `tests/client/test_retries.py`.
