# The verdict on two large runs missed its deadline, and blocked other comparisons

**Found by** an independent tester (a model). No release had it.

**Symptom.** Comparing two sealed runs of 40,000 workers with 200 scores, each 5 workers short, took 25 to 316 s. Meanwhile a comparison
of two complete runs of 5,000 workers took 20 s.

**Cause.** Each fill indexes a whole run again, and only memory limited that. The verdict also held the one position of the comparisons' queue.

**Fix.** A node fills in runs of at most 2 million IDs together, or 500,000 if one is open. Above that the verdict is `inconclusive`, and its
reason names `forkline compare`. A verdict stops at the first fill whose interval reaches 0. Streaming the records and filling them in each have their own queues.

**Result.** The slowest case takes 11 s, like that of complete runs, and the other comparison 0.4 s. Just under the limits, a comparison takes 16 s if
sealed and 6 s if open. These are single trials on a busy machine.

**Cost.** The API and the page name no winner for larger runs that lack workers or tests, or have late records.

**Test.** `tests/reduce/test_verdict_work.py`.
