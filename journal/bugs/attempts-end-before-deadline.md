# The client gave up on attempts that would have succeeded, and kept dropped ones

The first two symptoms were found by an independent tester (a model). The others were recorded limits.

**Symptom.** A file that took 60 s to parse, or 27 s to upload over TLS, was never acknowledged, whatever the timeout. Two silently
dropped connections stalled a call. A seal retried a refusal for 300 s without showing it.

**Cause.** An attempt was closed after 15 s of silence, and a TLS transport hid an upload's progress. A request was repeated only once
at a node that answered probes.

**Fix.** A silent attempt stays open until the call's deadline, and another starts beside it. A body is written in slices, so its
progress is visible. Repetitions continue at doubling delays. A call with the long deadline logs the first refusal that it retries.
Merely removing the 15 s would have left a dropped upload of 10 MiB unrepeated for 103 s.

**Cost.** A reply that takes minutes is requested up to five more times, not once.

**Tests.** `tests/client/test_deadlines.py`.
