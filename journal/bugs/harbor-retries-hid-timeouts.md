# A Harbor job that retried timeouts passed as complete

**Found by** a developer (a model), in the source of Harbor 0.32.0.

**How it showed.** With a policy that retries `AgentTimeoutError`, only each trial's last attempt remains, so the estimate is that of the best of several.

**Cause.** The importer read neither `stats.n_retries` nor the job's `config.json`.

**Fix.** A job with retries is partial if its policy includes that error.

**Rejected.** Refusing every job with a retry: the default policy excludes timeouts, and retries of the infrastructure are ordinary.

**Cost.** Such a job needs `--allow-incomplete`, even if its retries had other causes. A job without its `config.json` counts as having the default policy.

**Test.** `test_harbor_job_that_retried_timeouts_is_partial`.
