# A run was sealed as complete with a part of one submission

**Found by** an independent tester (a model).

**Symptoms.** `auto_seal` sealed 29 of one worker's 57 tables, at 0.879 where all give 0.595, and a gate passed. One request of 48 MB
was cut in 3 of 24 runs. When its ingress was killed, 961 of its 3,500 records stayed, and the roster counted as complete.

**Causes.** An ingress stored a large request as independent batches of 2 MiB. Clients cut their requests at 1 MB, wherever that fell.

**Fix.** The batches of one request are a transaction. Their origin states their number, so a reader tells from the batch IDs alone whether
a transaction is whole, and selects it only then. No record, message or log entry has a new field, and replicas are unchanged. After a fence or
a move, the whole request is sent again. Transactions of one length share an origin, because the metadata store keeps a sealed run's ranges.

Clients end a batch between two workers. If one worker exceeds a batch, they ask whether the run has `auto_seal`, and then join its batches.
Other runs keep requests of 1 MB, which a default nginx accepts. The question is an empty submission, because a sandbox's token permits nothing else.

**Rejected, from the code.** One batch for a request or a worker: pings wait behind it, and a replica that is silent for 1 s counts as
unreachable, so 64 MiB would fail on a link of 1 Gbit/s. A lease that delays `auto_seal`: it ends with the crash of its ingress.

**Open.** A worker that exceeds the joined request is still cut, as are records of one worker that `submit_many` does not get in a row.
Joining cannot help there, because it would need unbounded memory in the node or the client. A node cannot know that another request
follows unless the protocol marks a worker's last one. The submitter gets `run_sealed`, and gates on the run allow for the late records.
`tests/known_issues/test_oversized_worker.py` shows it.

**Cost.** An unfinished transaction keeps its log space and quota until the stream is archived. In one measurement, the spool of
`runs submit` took 0.26 s of CPU time for 100,000 small records instead of 0.12 s, and 0.50 s if it grouped them by worker. A call with a worker of over 1 MB sends one more request.

**Tests.** `tests/simulator/test_transactions.py` and `tests/client/test_worker_requests.py`.
