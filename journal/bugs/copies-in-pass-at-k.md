# Copies counted as attempts in pass@k

**Found** as a recorded limit, by an independent tester (a model).

**Symptom.** Two attempts and three copies of each gave pass@2 to pass@8, and the interval of pass@2 missed that of the originals.

**Cause.** Only the run itself was fitted, and none of its readings without copies.

**Fix.** A k is reported only if every reading has k attempts for half of the tests, and its interval covers each reading.

**Cost.** Workers that agree on every score may be copies, so they can lose their pass@k. Each reading takes three more rounds.

**Test.** `test_copy_is_no_attempt_of_pass_at_k`.
