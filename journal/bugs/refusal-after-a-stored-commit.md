# `submit_many` reported "not stored" for a transaction that was sealed

**Found by** an independent tester (a model), on real processes behind a proxy.

**How it showed.** The reply to a commit was lost, and the seal discarded the parts. The repeated commit got `parts_missing`, and the resent parts got 429. The
call raised `OverloadedError`, although all 20 records were sealed.

**Cause.** The client tracks unanswered attempts for each request, and resending the parts starts new requests.

**Fix.** After `parts_missing`, any refusal but the run's deletion is raised as the cause of an `UnavailableError`.

**Cost.** The outcome is called unknown even if the first commit was refused in its only attempt. A retry is safe either way.

**Test.** `test_refusal_after_a_commit_leaves_the_outcome_unknown` in `tests/client/test_worker_requests.py`.
