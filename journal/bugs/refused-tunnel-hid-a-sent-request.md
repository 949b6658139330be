# A stored record was reported as not stored

**Found by** an independent tester (a model), on real nodes behind a proxy. No release has it.

**How it showed.** A submission raised `OverloadedError`, and the export had its record.

**Cause.** A handshake that had been replaced completed later, and sent the request, whose reply was lost. The proxy refused the replacement's tunnel with 429.
Unanswered requests were counted by URL, so that refusal counted as the first attempt's answer.

**Fix.** A failure counts as an answer only for an attempt that has sent its request. It costs nothing.

**Test.** `test_refused_tunnel_does_not_answer_an_attempt_that_has_sent` in `tests/client/test_handshake_budget.py`.
