# A process that was forked during the first TLS call hung

Found by an independent tester (a model).

**Symptom.** Six of six children blocked past their deadline, if another thread was loading the authorities at the fork.

**Cause.** The child inherited the lock of `functools.cached_property` in its locked state.

**Fix.** Removing that lock would leave OpenSSL's own, and those of the client's two late imports. `fork` now waits for all of these.

**Cost.** A fork can wait for the load of the authorities, which the tester measured at 37 ms.

**Test.** `tests/client/test_deadlines.py`.
