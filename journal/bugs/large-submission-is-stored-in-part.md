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

**Open.** The last worker of a call is still cut if it exceeds the joined request.
Joining cannot help there, because it would need unbounded memory in the node or the client. A node cannot know that another request
follows unless the protocol marks a worker's last one. The submitter gets `run_sealed`, and gates on the run allow for the late records.
`tests/known_issues/test_oversized_worker.py` shows it.

**Cost.** An unfinished transaction keeps its log space and quota until the stream is archived. In one measurement, the spool of
`runs submit` took 0.26 s of CPU time for 100,000 small records instead of 0.12 s, and 0.50 s if it grouped them by worker. A call with a worker of over 1 MB sends one more request.

**Tests.** `tests/service/test_large_submissions.py` and `tests/client/test_worker_requests.py`.

## An attempt that was built and undone: submission marks

Joining left these cases, measured with `auto_seal` on three nodes. With the attempt, all of them sealed whole.

| One `submit_many` call | Sealed before | The attempt |
|---|---|---|
| Five epochs of 100 workers, from a generator | 247 of 500 records | The client grouped the call's records by worker before it sent any |
| A `Record`, and then mappings of its worker | 1 of 3 | Batches of both forms were joined |
| One worker of 200 MB | 456 of 4,000 | Marks |
| One worker of 150,000 records | 98,540 | Marks |
| One worker of 6 MB behind a default nginx | None: 413 | Marks |

**Design.** The *marks* were a worker's start and finish in the run's metadata in etcd, for every run with expected workers. The commit of the fence
refused a seal between them. They formed a union, so a hedged copy needed no request ID. They did not expire, so a killed client left an open run,
which the repeated call was to finish. A worker that had finished had reported: no seal waited for a later call with more of its records.

A first version committed each mark alone. With 150 clients behind nginx, the commits conflicted, and calls failed after 30 s. When an ingress
merged its waiting marks into one commit, the same load took 7.9 s, against 5.0 s without marks. In single measurements on a busy machine,
200 MB from a generator took 2.9 s with `auto_seal` instead of 1.4 s, and 100 workers of 2 MB took 3.9 s instead of 1.5 s, because joined requests
were sent one at a time.

Two other designs were rejected from the code. One mark around a whole call would keep iterators lazy, but a killed call would block the seal
even after other calls had sent all of its workers. Withholding one worker until the end fails if another process reports it, or if it is a surplus one.

**Why it was undone.** An independent tester (a model) found ten bugs on real processes. The first four are likelier or worse than the cut worker.

| Finding | Cause |
|---|---|
| One connection to a route of the role `submit` grew etcd by 81 to 84 MB in 25 s. With a quota of 20 MB, another run's creation got 503 in 1 of 2 trials | Each mark rewrote a value of up to 80 KB |
| A run never sealed although all records were stored: after a retry by another tool, a smaller retry, or the death of a speculative copy of a worker | Only a worker of several batches, or an export's raw bytes, finished a mark |
| In an etcd outage, a worker of 10 MB failed after 30 s; it had taken 0.2 s. Its start mark committed later and blocked the seal, although no record was sent | Marks needed etcd |
| An iterator that raised after 600 records stored none, instead of 594 | Grouping consumed it first |
| `check --stop-early` passed at 1.00 on 891 of 3,000 records, where all give 0.40 | Gates on open runs ignored marks |
| A restored run sealed 4,258 of 6,001 records as complete | The backup read the marks after the export, during which the worker finished |
| A run stayed open after a second restore | A restore only added marks |
| A worker's killed second call sealed as complete with 891 of 3,000 records | A finished worker's start was dropped |
| The first and last part of an export sealed as complete with 13 of 20 records | Only delimiters were counted |
| With 64 labels and a mark, a seal with `allow_incomplete` failed | Its label exceeded the limit |

The tester had patches for the gate, the backup, the restore and some iterators; the first two still left a race. Marks in the run's log instead of etcd
would remove the growth and the outage, but not the blocked seal. A node cannot tell a dead speculative copy, which the seal must ignore, from a killed
call with the rest of a worker, for which it must wait. A mark that stays blocks the first for good. One that expires, or that another call finishes, lets
the seal cut the second.

Iterators pose the same choice. After the records `a1 b1`, no client knows whether `a2` follows. It can withhold them, which ends provisional results
and stores nothing after an error. It can store them and block the seal, for good if it is killed. Or the seal takes them, as it does now.

**Not kept, from the code.** Two parts need no marks, but change what is stored after an error. Grouping a list by worker reorders its batches, so records
long before an invalid one can be unsent; indexes, record IDs and `on_progress` all need a translation. Joining mixed forms withholds the batch of `Record`
objects, which an invalid mapping after it then discards. Instead, the client now [withholds the newest worker](auto-seal-cuts-one-call.md).

**Later.** [Transactions across requests](../transactions-across-requests.md) closed the cut worker.
