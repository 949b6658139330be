# A token stayed expired after the clock was corrected

**Found by** an independent tester (a model).

**Symptom.** A node's clock jumped past a token's expiry and back. Its requests still got 401, which clients do not retry.

**Cause.** What follows from a request's head is cached, and that included the refusal, whose key has no time.

**Fix.** A cached 401 is decided again. That costs one signature check for each request with an invalid token.

**Test.** `test_token_works_again_after_the_clock_is_corrected`.
