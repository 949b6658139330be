# With a submit token, a live run sealed without scores

**Found by** an independent tester (a model).

**How it showed.** The nulls of a plan sealed an `auto_seal` run. A run with `--metric score` got no record with that metric, and no warning appeared.

**Cause.** The token could not read the run, and the reporter then skipped every check.

**Fix.** `GET /v1/runs/{run_id}/submission_options` gives any submitter the options that decide which records to write, and the reporter uses it under every role.
Refusing submit tokens was the alternative, but that is the documented role of a sandbox.

**Cost.** A submit token can read the names of its run's metric and tags, and two flags. It first also got [two values from labels](submit-token-learned-the-model-label.md).
The reporter needs nodes of this release.

**Test.** `test_submit_token_reports_like_an_operate_token`.
