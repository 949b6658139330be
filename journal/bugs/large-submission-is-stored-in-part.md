# A run was sealed as complete with a part of one submission

**Found by** an independent tester (a model).

**Symptoms.** `auto_seal` sealed 29 of one worker's 57 tables, at 0.879 where all give 0.595, and a gate passed. One request of 48 MB
was cut in 3 of 24 runs. When its ingress was killed, 961 of its 3,500 records stayed, and the roster counted as complete.

**Causes.** An ingress stored a large request as independent batches of 2 MiB. Clients cut their requests at 1 MB, wherever that fell.

**Fix.** The batches of one request are a transaction. Their origin states their number, so a reader tells from the batch IDs alone whether
a transaction is whole, and selects it only then. No record, message or log entry has a new field, and replicas are unchanged. After a fence or
a move, the whole request is sent again. Transactions of one length share an origin, because the metadata store keeps a sealed run's ranges.

Clients end a batch between two workers. If one worker exceeds a batch, they ask whether the run has expected workers, and then join its batches.
Other runs keep requests of 1 MB, which a default nginx accepts. The question is an empty submission, because a sandbox's token permits nothing else.

**Rejected, from the code.** One batch for a request or a worker: pings wait behind it, and a replica that is silent for 1 s counts as
unreachable, so 64 MiB would fail on a link of 1 Gbit/s. A lease that delays `auto_seal`: it ends with the crash of its ingress.

**Workers of several requests.** Joining left these cases, measured with `auto_seal` on three nodes:

| One `submit_many` call | Sealed before | Fix |
|---|---|---|
| Five epochs of 100 workers, from a generator | 247 of 500 records | The client groups the call's records by worker before it sends any |
| A `Record`, and then mappings of its worker | 1 of 3 | Batches of both forms are joined |
| One worker of 200 MB | 456 of 4,000 | Marks |
| One worker of 150,000 records | 98,540 | Marks |
| One worker of 6 MB behind a default nginx | None: 413 | Marks |

All now seal whole. The *marks* are a worker's start and finish in the run's metadata. The commit of the fence refuses a seal between them.
They form a union, so a hedged copy needs no request ID. They do not expire, so a killed client leaves an open run, which the repeated call finishes.
A worker that has finished has reported: no seal waits for a later call with more of its records.

A first version committed each mark alone. With 150 clients behind nginx, the commits conflicted, and calls failed after 30 s. An ingress now
merges its waiting marks into one commit, and the same load takes 7.9 s, against 5.0 s without marks.

Two other designs were rejected from the code. One mark around a whole call would keep iterators lazy, but a killed call would block the seal
even after other calls had sent all of its workers. Withholding one worker until the end fails if another process reports it, or if it is a surplus one.

**Open.** A requested seal can split a worker whose records an iterator yields apart, in a run without `auto_seal`. After the records `a1 b1`, no
client knows whether `a2` follows. It can withhold them, which ends provisional results and early stopping for every streamed run. It can store them
and block the seal, which blocks it for good if the client is killed. Or the seal takes them. Runs with `auto_seal` get the first, because nobody chooses
the time of their seal. Other runs get the last: their owner can wait for the call. A run without expected workers has no state "complete", so its seal cuts
every call where it is, within a worker too. In both cases the submitter gets `run_sealed`, and gates allow for the late records or refuse the run.
`tests/known_issues/test_seal_during_stream.py` shows it.

**Cost.** An unfinished transaction keeps its log space and quota until the stream is archived. In one measurement, the spool of
`runs submit` took 0.26 s of CPU time for 100,000 small records instead of 0.12 s, and 0.50 s if it grouped them by worker. A call with a worker of over 1 MB sends one more request,
and so does an iterator of over one batch. In single measurements on a busy machine, 200 MB from a generator took 2.9 s with `auto_seal` instead of 1.4 s,
and 100 workers of 2 MB took 3.9 s instead of 1.5 s, because joined requests are sent one at a time. Such a request is repeated in parts after its deadline,
so a call can wait twice as long in an outage. A worker that needs marks cannot be submitted while etcd is down.

**Tests.** `tests/simulator/test_transactions.py`, `tests/service/test_submission_marks.py` and `tests/client/test_worker_requests.py`.
