# A caller that resumed at the count of `on_progress` lost records

**Found by** an independent tester (a model), in the fix that [withholds the newest worker](auto-seal-cuts-one-call.md). No release had it.

**Symptom.** A generator of 60 epochs of five workers failed, and the caller sent the rest from the last count of `on_progress`. The run
sealed as complete with 288 of 301 records, and without late records. With the client of 0.3.0 it had all.

**Cause.** The count included acknowledged records that follow withheld ones, so it was no longer the length of a prefix.

**Fix.** It counts the records before the first one that is withheld or in flight.

**Cost.** For interleaved workers and `auto_seal`, the count stays at the withheld worker's first record until the call ends.

**Test.** `test_progress_counts_only_an_acknowledged_prefix`.
