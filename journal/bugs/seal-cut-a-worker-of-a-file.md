# A seal could take a part of a worker of a `Partial` or a file

**Found by** a developer (a model), by reading.

**How it showed.** `submit_many` streamed a `Partial`, an array and `read_records` like a generator, although a `Partial` is in the order of its record IDs. A worker's first records became visible without the rest.

**Cause.** Only five built-in containers were grouped before the first request.

**Fix.** These sources are grouped too. They wait for no running worker, so nothing needs their first records early.

**Cost.** Their first request leaves after their last record is read, and a file with an invalid record stores nothing. Above 256 MiB, they need a temporary file.

**No fix keeps streaming** for other iterators. The inputs `a1 b1 ... z1` and `a1 b1 ... z1 a2` are equal until `z1`. A streaming client has `a1` acknowledged before then, and a seal must hold every
acknowledged record. So a seal at that time either takes `a1` alone, or waits for the call, for good if that was killed: the [marks](large-submission-is-stored-in-part.md#an-attempt-that-was-built-and-undone-submission-marks)
that were undone. Reading every iterator to its end is exact, but a generator that runs an evaluation would then show no provisional result, stop no run early, and store nothing if it is killed, all of which
0.5.0 documents. A lookahead of a few seconds would pass the expected failure's short input, and miss the slow iterators into which a seal is likely to fall.

**Test.** `test_finite_source_is_grouped_before_its_first_request` in `tests/client/test_worker_requests.py`.

**A regression,** which an independent tester (a model) found: the first version raised `RuntimeError` for an empty source, and iterated arrays twice, so `array.flat` stored nothing without an error. These sources are now read once.
