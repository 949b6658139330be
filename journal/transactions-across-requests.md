# A worker's records across several requests

## The problem

A request is atomic, but a worker of over 1 MB took several. A seal between them took a part of the worker, and counted it as reported. With `auto_seal`, 1,160 of the 2,000
records of one worker of 100 MB were late. Two earlier attempts, [marks in etcd](bugs/large-submission-is-stored-in-part.md) and a [withheld worker](bugs/auto-seal-cuts-one-call.md),
were undone or covered only `auto_seal` and 32 MiB.

## Options

Only the last was built. The others were rejected from the code.

| Option | Outcome |
|---|---|
| The client names a transaction, and that name is its batches' origin | No copy. But a seal stores every origin in etcd: about 25 bytes each, so 1 MB for 40,000 workers, and a submit token could add any number. Parts would also have to reach one stream, and two bodies could claim one batch ID |
| An ingress reserves a range in its own origin, and signs it | Ranges merge, but each abandoned transaction splits one, so the token still grows etcd. The ticket must bind the content |
| Parts wait in one node's memory or temporary files | Hedges and load balancers scatter them, and a failover loses all |
| One transaction for a whole call | The only exact design for iterators. It shows nothing until the iterator ends, and stores nothing after an error |
| **Stage parts in the log, and let the commit copy them** | Every part is written twice. The commit is an ordinary submission, so fences, moves, quotas and late records needed almost no new rule, and replicas are unchanged |

The commit submits 44-byte references that start with the record IDs. The routing code reads only those IDs, and the appender loads one batch at a time.
Three details came from asking what a client could cause:

- The commit reads every part before its first append. Otherwise a wrong second part ID would abandon a transaction, and split a range in etcd.
- The quota can refuse a commit until its last batch. Otherwise concurrent commits of the same parts could each exceed the quota by their size.
- An archive drops staged batches, so the client keeps its parts and sends them again on `parts_missing`. After a seal, parts omit the sealed records, so a repeated call opens no late stream.

## Measured

`python -m benchmarks.submit_many`: one call from a generator to three local nodes of one core each, on a busy machine with 32 cores. Each figure is the median of three.

| Call | 0.4.0 | With `auto_seal` | Now | With `auto_seal` |
|---|---|---|---|---|
| 40,000 workers of one record | 0.44 s | 0.45 s | 0.42 s | 0.44 s |
| 100 workers of 2 MB | 0.72 s | 0.80 s | 0.73 s | 0.67 s |
| One worker of 100 MB | 0.33 s | 0.97 s, up to 1,160 late | 0.66 s | 0.66 s, none late |
| One worker of 150,000 records | 0.55 s | 1.16 s | 1.29 s | 1.34 s |
| 20 interleaved epochs of 100 workers | 0.33 s | 0.44 s | 0.43 s | 0.40 s |

The commit of a call's last worker overlaps with nothing, so one large worker takes twice as long. Parts have routes of their own, and the kernels of the fast path are
unchanged. A lone single-record submission took 0.98 to 1.18 ms of ingress CPU time before, and 0.99 to 1.24 ms now, in five series of 600.

In the simulator, parts and commits are hedged, abandoned and sent to any node. None of 2,000 new seeds failed, and the checker finds both planted bugs.
On real nodes, in single trials, 150 clients with a worker of 2 MB each took 3.8 s, and one worker of 700 MB took 5.0 s. In 18 calls with six workers of 15 MB, a seal came at a random time,
in six after a node's death and in six after its pause. Each worker was sealed whole or late whole, and the slowest call took 4.8 s.

## What remains

After the records `a1 b1` of an iterator, no client knows whether `a2` follows. A list is grouped first. An iterator's worker is taken to end where the next begins; if it recurs, the
client groups the rest and withholds a new worker, as before. A seal that does not need that worker still takes `a1` alone: `tests/known_issues/test_recurring_workers.py`.

A first version gave a worker with both `Record` objects and mappings a transaction. A list with both forms of every worker would then have cost three requests for each, so grouped records are converted to one form.
