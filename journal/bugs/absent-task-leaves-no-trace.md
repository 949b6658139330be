# A run lacked a task of its eval set, and passed

**Found by** two independent testers (models), with Inspect AI and real nodes.

**How it showed.** A suite whose true score is 0.6 passed `--at-least 0.8` at 1.0, in each of these ways:

| Trigger | Cause |
|---|---|
| One log is submitted while another task has a failed log, or a resumed eval set skips a task that the live run never got | A task counted as present if any file had its ID |
| An amendment excludes the first log's worker, or that log is a discounted rerun | Only the first log's records had the mark |
| The run already has the records, without the mark | The mark was metadata, and of two copies the smaller metadata stays |
| A live task plans no sample, or has a sample ID of over 1,024 characters | Only the plan's records announced the task |
| The batch with the plan gets 507, or holds an invalid record | The sender dropped the batch |

**Fix.** A mark is a record of its own: a `null` for one attempt that the log has, with a `retry` that is derived from the marks, and is too high to count. So it has its own ID, changes no score, and needs only a
submit token. Each worker gets one. A label was the alternative, but a submit token cannot set one, and exports would lose it. A placeholder test would have stayed a missing score for good.

A task that plans nothing uses a test of another task of its process. For a run that stays open, every task of `eval-set.json` is expected. For files and `--seal`, a task that the caller has not named may be left out only if
it has a successful log. Names are shortened with a hash. The sender retries every 5xx, and after a refusal sends each group of records alone.

**Cost.** One more record for each log that is submitted before its eval set is complete, and for each live task, so `record_count` and the digest differ from the directory's. Storing only some tasks of an eval set needs `--seal` or
[`--where task=NAME`](where-task-refused-by-submit.md).

**Limit.** A process whose only task plans nothing [leaves no record if it is killed](live-failure-left-no-trace.md) before its first score.

**Tests.** The last tests of `tests/importers/test_absent_logs.py` and `tests/live/test_inspect_hook.py`, and `tests/live/test_record_sender.py`.
