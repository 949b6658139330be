# A list during a run's creation made its progress ignore the roster

Found by an independent tester (a model).

**Symptom.** A run whose two expected workers were both missing reported `missing_worker_count` 0 on every node, for as long as it
was polled. No fault was needed.

**Cause.** A list read the run before its roster was stored, and its batches afterwards. The reducer cached a counter without a
roster under the stream's ID, and later requests with the roster got that counter.

**Fix.** The counter's key includes the roster's stream. A value of a run that awaits its roster has no counts if the run has
records.

**Cost.** None.

**Test.** `tests/reduce/coordinator/test_progress_counter.py`.
