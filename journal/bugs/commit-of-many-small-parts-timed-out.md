# A commit of many small parts always timed out

**Found by** an independent tester (a model).

**Symptom.** Beside another run's submissions, a commit of 16,000 parts got 503 in every attempt. The limit is 65,536.

**Cause.** Each part took a request, which waits for the log's flush, and only a whole 2 MiB renewed the deadline.

**Fix.** A request reads up to 32 parts, and each renews the deadline. That commit took 13 s on a busy machine.

**What failed.** 1,024 parts in a request: each is a read, so a slow disk exceeded the request's timeout.

**Test.** `test_commit_of_many_small_parts_ends_within_the_timeout`.
