# A commit to paused nodes blocked far past its deadline

**Found by** an independent tester (a model), on real nodes.

**How it showed.** With `timeout_seconds=5`, the commit of 120 MB failed after 59 s.

**Cause.** The deadline grew by 30 s for each 64 MiB of the transaction, whether or not a node was working on it. The restore of a segment had 300 s more in the same way.

**Fix.** That time is only an upper limit. Each reply or probe from a node that has the request moves the deadline to 5 s later. The same commit now fails after 5 s.

**Cost.** Past its ordinary deadline, a commit fails if all its nodes are silent for 5 s, although they might resume. Its outcome is then unknown, and a retry is safe.

**Tests.** The tests of large commits in `tests/client/test_process_lifetime.py`.
