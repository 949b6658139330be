# Attempts in several tables or workers were merged, unordered or counted as missing

Found by an independent tester (a model).

**Symptom.** 800 one-row tables that average 0.189 pooled to 0.410. Retries in one file a round gave 0.600 where first attempts average 0.518.
A complete table whose trials a queue spread over 8 workers lacked 60% of its scores. A directory that had grown counted its first file twice under `:file`.

**Cause.** A table's worker ID was a hash of its scores alone, and the method orders and counts repeats within one record.
`:file` was relative to the files that happened to exist.

**Fix.** The hash covers the attempt cells, and equal files without them are refused if their number changes the estimate. `table_attempts.py` keeps
each test's first k attempts over all files and marks the input as partial. Equal totals are split into records of one attempt a test.
`:file` is relative to the directory argument.

**Rejected.** Joining a test's rows into one record is simpler, but it erases the effects of workers and forks, and so narrows the interval.

**Cost.** Such tables have other record IDs than before. Retries in separate submissions are left to the method's rules for separate records.

**Tests.** `tests/importers/checks/test_sample_counts.py`.
