# A live run was compared or pooled with other questions

**Found by** an independent tester (a model).

**How it showed.** A live run beat a directory of logs by 0.50, although the two shared no question. Two shards of 100 numbered samples with one prompt
became 100 tests with two trials, which raised the lower bound from 0.529 to 0.553.

**Cause.** Only streamed samples had digests of their content, and logs that took the run's names had none. No record described a sample's metadata or files.

**Fix.** Whenever the run, and not the caller, has chosen names as test IDs, the log reader records each sample's content and origin, for streamed samples and logs alike.
A sample whose images the log omits gets no content digest, because the streamed sample had them. Nor does a streamed sample with a lone surrogate,
which the log escapes: the first version refused such a run for differing from its own log.

**Cost.** A task that randomizes its prompts needs `--test-id name` to compare a live run with logs, as it did for two directories. Gates on two live runs now accept that option.

**Tests.** The first two of `tests/live/test_live_runs.py`, and `test_streamed_samples_have_the_content_of_their_log`.
