# With a submit token, the logs of a live run counted twice

**Found by** an independent tester (a model).

**How it showed.** A sandbox reported live, and then ran `runs submit` on its logs. The sealed result had 20 tests for 10, and gates refused.

**Cause.** A live report names its tests, and `runs submit` identifies them by content unless a label of the run says otherwise. A submit token can neither set nor read labels.

**Fix.** Such a report leaves an empty hidden file beside each log, named by a hash of the run ID. `runs submit` takes it for the label.

**Rejected.** Serving the label to the token [leaks it](submit-token-learned-the-model-label.md), and no role would have set it. Taking `FORKLINE_RUN` for the sign would rename the tests of logs that never reported live.
A mark in the log would change what Inspect AI has recorded.

**Cost.** The file. A log that is moved without it, or whose process was killed, still needs `--test-id name`.

**Test.** `test_logs_of_a_live_run_count_once_with_a_submit_token`. `test_moved_log_of_a_live_run_counts_once_with_a_submit_token` is an expected failure.
