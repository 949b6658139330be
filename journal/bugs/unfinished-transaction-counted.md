# An unfinished transaction was counted, and prevented the rebuild of an archive

**Found by** an independent tester (a model).

**How it showed.** After an ingress was killed during a large request, a run of 100 records had a `received_count` of
380, so its backups failed. After a majority lost the run's archives, the remaining log gave another digest.

**Cause.** Reads and seals omitted unfinished transactions. The reducers' background indexing and the guessed manifest
took all batches of a log.

**Fix.** They omit them too. A salvaged archive keeps them, since a lost disk may have held the rest of an acknowledged
request.

**Cost.** None.

**Test.** Two tests in `tests/service/test_large_submissions.py`.
