# A client could not read a result with a warning of a later release

Recorded by a model in [release-audit.md](../release-audit.md).

**Symptom.** The client of 0.2.0 raised an error for a result of 0.3.0, even after its `seal` had succeeded.

**Cause.** `Result.warnings` was decoded as a closed set of names.

**Fix.** Any name is decoded. A gate refuses a result with an unknown warning, because that may be one on which it must not decide.
Clients that are already released cannot be changed.

**Cost.** The OpenAPI document lists the warnings as examples, not as an enumeration.

**Tests.** `tests/client/test_deadlines.py`.
