# The client reported a refusal for a record that an earlier attempt had stored

Found by an independent tester (a model).

**Symptom.** A proxy lost the reply to a stored submission. The retry met an expired token or a full quota, and the call raised
`UnauthenticatedError` or `LimitExceededError`, which both mean that nothing was stored. A 409 `run_sealed` whose body
was cut off became an `InvalidRequestError`.

**Cause.** The client raised any final refusal without regard to its other attempts. It took every truncated error reply for a
proxy's.

**Fix.** While an attempt has no definite reply, a refusal is raised only if it holds for all attempts, because it follows from
the request's content or from stored state. Any other becomes `UnavailableError`, with the refusal as its cause. That includes
`run_not_found`, since a delayed copy is stored if the run is created first. A truncated problem document is a lost reply.

**Cost.** With a silent node, a call with a wrong token or run ID can raise `UnavailableError`. Its message names the refusal.

**Test.** `tests/client/test_retries.py`.
