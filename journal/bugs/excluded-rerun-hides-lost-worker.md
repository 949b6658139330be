# An amendment that excluded a retry hid a lost worker

**Found by** an independent tester (a model).

**How it showed.** A run had 3 of 4 workers. After `runs amend` excluded a late retry, or the interrupted execution of a file, it expected 3 and passed.

**Cause.** Each excluded worker lowered `expected_workers`, except for the declared retries among the sealed records.

**Fix.** The amendment counts the declared retries and the possible reruns, with and without the excluded workers, over the sealed and the late records.

**Cost.** An exclusion from a run with imported or late records downloads and indexes it twice.

**Test.** `tests/cli/sources/test_source_reader.py`.
