# An interrupted or padded agent job counted as complete

**Found by** two independent testers (models), the first case with Harbor 0.25.0.

**How it showed.** After SIGTERM, Harbor writes a result with `CancelledError` for each running trial. The 32 cancelled trials of a baseline counted as 0, and a model at 0.7 beat one at 0.8. Results of Terminal-Bench
and tau2-bench that listed attempts twice passed, although half of their tasks had none.

**Cause.** The importers compared only the total number of results with the planned one.

**Fix.** A cancelled trial is absent, and `finished_at: null` is a gap. An attempt that is listed twice counts once, or is an error if its scores differ. Each task counts at most its planned attempts toward the total.

**Cost.** None on finished jobs.

**Tests.** `test_interrupted_harbor_job_is_partial` and `test_surplus_attempts_hide_no_absent_task` in `tests/importers/test_agent_harnesses.py`.
