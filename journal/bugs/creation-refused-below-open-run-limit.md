# Creations were refused below `--max-open-runs`

**Found by** an independent tester (a model).

**How it showed.** 24 clients created 9,950 runs, and got up to 92 refusals for a limit of 10,000.

**Cause.** The cheap upper bound counts recent runs twice, and the pause after a listing suppressed the exact count.
That pause also hid a seal that had just freed a slot.

**Fix.** Only a listing that began after the request refuses it. A request waits for the pause to end.

An independent tester (a model) then saw 8 of 198 refusals among callers that each sealed a run first: the pages of a
listing could show a run and its successor. A refusal now counts only runs that existed when the listing began.

**Cost.** At the limit, a creation waits up to 2 s for its answer.

**Test.** `tests/service/test_quotas.py`.
