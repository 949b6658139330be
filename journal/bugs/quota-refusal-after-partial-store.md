# 413 for the run quota after a part of the request was stored

Found by an independent tester (a model).

**Symptom.** One request of 4,000 records crossed `--run-quota-gib` and got 413, which promises that nothing was stored.
The sealed result held 1,921 of its records. No fault was needed.

**Cause.** A large body is stored in parts of 2 MiB, and the quota was checked for each part. By reading, a submission that
met a fence and was sent on to a full stream had the same flaw: a replica of the first stream may hold it.

**Fix.** A submission has `may_be_stored` once it, or an earlier part of its request, was sent, and the quota refuses only
the others. Answering 503 for a later part was the alternative. The retry would then get 413 for a request that is half
stored, and `forkline-submit` would not store all records or none.

**Cost.** A run can exceed its quota by the whole of each request in progress, not by 2 MiB of it.

**Test.** `test_request_that_crosses_the_quota_is_stored_whole` in `tests/server/test_large_bodies.py`.

**A regression of the first fix.** An independent tester (a model) sent late records behind 2 MiB of sealed ones. That first part
stored nothing and met no quota, yet exempted the rest: 8,000 late records were stored, 9.6 times the quota. A part is now exempt only
if an earlier one was sent to a replica. The test is `tests/cluster/test_api_contract.py`.
