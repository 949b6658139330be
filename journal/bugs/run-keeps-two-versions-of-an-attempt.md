# A run kept invalidated, rescored or merged scores

**Found by** an independent tester (a model), with Inspect AI and real nodes.

**How it showed.** The logs gave one result and their run another, without a refusal.

| Trigger | Logs | Run | Cause |
|---|---|---|---|
| Samples are invalidated, and `eval-retry` reports live | 0.36 | 1.0, and a pass | Among files the latest log counts, and in a run the lowest retry |
| `inspect score --overwrite`, and a second submission | 0.2 | 0.6 | Both versions have one trial and retry, so they were averaged |
| Shards report live, and their merged log is submitted | pass^2 of 0.5 | 0.583, and a pass | The merged log has a task ID of its own, and so new trials |

Only `FileSet` knew that one log replaces another. The same cause let a log count twice under two `--worker-id` values, let the log of a task stand for
its unfinished retry, and left half of the scores missing after `inspect eval --no-score`.

**Fix.** Records hold digests of the trial of each sample's `uuid`, of the log that holds each shard, and of each scorer's scores. The check of
identities refuses a contradiction in files, submissions, gates and exports, and replaces the check that `FileSet` had. Logs of different times are compared
attempt by attempt in `AttemptVersions`, because an extended eval set repeats its earlier scores and is sound. That also covers records of 0.5.0.
A live task's mark has its start time. The nulls of an unscored log have the highest retry, so its scores replace them.
The differential test also found that a directory was refused for the mean of an invalidated log that its retry replaces. That error now waits until the log is known to count.

**Rejected.** Lower retries for later logs would resolve a retry as files do. But they would reverse the order of stored records, and let a job with
`--worker-id` be repeated until it passes. Giving a merged log the trials of its shards is impossible: its ledger does not say which sample is from which shard.

**Cost.** Such a run is refused and not repaired, and its sealed estimate stays wrong. Errors of a successful log that a retry replaces need `--missing-score random`.
A log's records have up to 3 kB more metadata, and a merged log's 36 bytes for each shard. If an attempt is in two records of logs, a gate decodes all scores.

**Limits.** A merged log that 0.5.0 imported has no digests, so its shards are not found. A sample that only the log of a later retry excludes stays in the run.

**Tests.** `tests/live/test_inspect_routes.py` draws designs and edits, and compares a directory with a live run, separate submissions, an amendment and their exports.
`tests/live/test_live_runs.py` has the three cases above.
