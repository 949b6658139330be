# A run's description had stale, mixed or no counts

**Found by** independent testers (models).

**How it showed.** With a paused ingress, a run with 2 of 3 workers was described with `missing_worker_count` 0, and one with a mapped index omitted acknowledged records. A run with trials whose index had no disk space had no counts at all.

**Cause.** Concurrent requests were answered from the selection that arrived last, which can be the oldest. Its repeating workers were subtracted from the workers of a later set, and only once all expected workers seemed present. An error of that step discarded the other counts.

**Fix.** Waiting requests share one count of the union of their selections. For a run with trials and `expected_workers`, one reduce gives all three numbers, by the seal's rule. If it fails or takes over 3 s, only `missing_worker_count` and `reported_worker_count` are null.

**Cost.** The description of such a run, if it has no roster, now needs its index and one reduce after each change, and not only once all workers have reported.

**Test.** The last three tests of `tests/reduce/coordinator/test_progress_counter.py`.
