# A live run that was completed after an outage passed against other questions

**Found by** an independent tester (a model).

**How it showed.** The candidate was submitted with the command of its warning, and the baseline with `--test-id name`. They shared no question, and the gate passed.

**Cause.** That command had `--test-id name` too, which declares that a name identifies a test whatever its content.

**Fix.** The command omits the option. The run's label selects names, or else the [marker beside the logs](submit-token-counted-live-logs-twice.md), which a report now also writes if it never reached its run.

**Cost.** If the marker cannot be written, the command has the option as before.

**Test.** `test_run_that_is_completed_after_an_outage_keeps_its_questions`.
