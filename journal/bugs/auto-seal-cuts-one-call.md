# `auto_seal` sealed a part of one `submit_many` call

**Found by** an independent tester (a model).

**Symptom.** A call with several epochs of each worker, a `Record` and then mappings of its worker, or over 8 MiB of one worker's mappings got
`run_sealed`, and the result lacked the rest of the call.

**Cause.** The run seals at the first request of its last expected worker. The client joined only consecutive batches of one worker and one encoding.

**Fix.** No seal can come while one worker has not reported. Once a batch is followed by a worker that is not new, and the run has `auto_seal`,
the client withholds the records of the newest worker, and sends all others as before. A newer worker releases them. At the end of the call
they go in one request, after all others are acknowledged. Mixed forms, and over 8 MiB of JSON, are converted to a Partial.
Unlike the [marks](large-submission-is-stored-in-part.md#an-attempt-that-was-built-and-undone-submission-marks), this leaves no state in the cluster, and iterators stay lazy.

Single trials on three nodes:

| One call | Sealed before | Now |
|---|---|---|
| 20 epochs of 100 workers, from a generator | 231 of 2,000 records, 5.3 s | All, 5.9 s |
| One worker with 24 MB of mappings | 128 of 400, 0.4 s | All, 0.3 s |
| One worker with 12 MB of mappings with short IDs | All by a race, 0.7 s | All, 2.9 s |
| 40,000 workers with one record each | All, 0.6 s | All, 0.6 s |
| One worker of 100 MB | 512 of 1,700 | 928 of 1,700 |

**Cost.** After an error, the withheld worker is not stored, so the run stays open until the call is repeated. The count of `on_progress` [stops
at that worker's first record](progress-count-skips-withheld-records.md). Its request can exceed 1 MB. The conversion runs on the client's event loop, one record at a time.
A call keeps the IDs of its workers. One with mixed forms or interleaved workers asks once for `auto_seal`.

**Open.** The last worker can exceed one request. A refusal was rejected from the code: a client cannot tell whether other processes have yet to report, so it
would refuse every such worker of a run, of which only the last is cut. Withholding also fails if the run reaches its expected workers without the
withheld one, because that is a surplus worker or another call has reported it. Without `auto_seal`, a client cannot know when a seal comes.

**Test.** `test_last_worker_reports_in_one_request_after_all_others_are_acknowledged` and its neighbors in `tests/client/test_worker_requests.py`.

**Later.** [Transactions across requests](../transactions-across-requests.md) closed the cut worker.
