# A large commit expired although its node answered

**Found by** an independent tester (a model), on real nodes. It was a regression of [the limit on silent nodes](large-commit-outlasted-its-deadline.md), and in no release.

**How it showed.** Two of three nodes restarted for 12 s during the commit of 120 MB, with `timeout_seconds=5`. The third answered 503 after 7.5 s. The client sent nothing more, and raised `UnavailableError` after 12.4 s.

**Cause.** A congestion window grants no slot shortly before a call's deadline, and it used the deadline without its extension. Also, only a reply during an unanswered attempt extended the deadline, so a prompt 503 or 429 did not.

**Fix.** The window counts the extension. A 429, or a node's 503, moves the deadline to 5 s after its `Retry-After`, within the limit of 30 s for each 64 MiB.

**Cost.** A large commit that is refused throughout fails only at that limit, as in 0.5.0.

**Tests.** `test_large_commit_is_retried_past_its_deadline_while_its_node_refuses` and `test_refusals_extend_a_large_commit_only_up_to_its_limit` in `tests/client/test_process_lifetime.py`.
The first version of the former passed for 503 without the fix. It now fails every probe and makes each retry wait for a slot.
