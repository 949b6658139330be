# The last batch of a call overtook the others and sealed the run

**Found by** an independent tester (a model), in the fix that [withholds the newest worker](auto-seal-cuts-one-call.md).

**Symptom.** One `submit_many` call had a large record of each worker, and then a small one of each. At 1.3 MB/s for each connection, `auto_seal`
left 9 or 18 records late in four of six calls.

**Cause.** The client began to withhold only if a batch *started* with a worker that was not new. Here each batch started with a new one, and the
last had a record of every worker. It was the smallest, and arrived first.

**Fix.** Withholding also begins at a batch that has any worker of an earlier batch.

**Cost.** Such a call asks once for `auto_seal`.

**Test.** The input `aabbcb` of `test_last_worker_reports_in_one_request_after_all_others_are_acknowledged`.
