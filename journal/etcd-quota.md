# etcd's quota and reply limit

## Problem

Independent testers (models) found that:

- Batched commits passed the quota: 8.2 MB in a quota of 2 MB.
- At the quota, creations and seals got 503 while `/readyz` passed, and deleting 8% of the runs did not help within 45 s.
- Under a NOSPACE alarm, `cluster up` waited without a message.
- On etcd 3.4.16, a read above 4 MiB failed, and an outdated JWT was not renewed.

etcd's source gave the causes:

| Behaviour | Tags read that have it | Tags read that do not |
|---|---|---|
| `costTxn` ignores nested txns, so neither the quota nor its alarm applies to them | 3.4.16 to 3.4.26, 3.4.45, 3.5.0, 3.5.8, 3.6.0 | 3.5.37, 3.6.16 |
| Past the quota, even a txn without a put is refused | 3.4.16 to 3.4.19, 3.5.0 | 3.4.20, 3.5.7, 3.6.0 |
| The gateway accepts replies of at most 4 MiB | 3.4.16 | 3.4.17, 3.5.0, 3.6.0 |
| `not capable` is `FailedPrecondition`, so HTTP 400 | 3.6.0 | 3.4.16, 3.5.0 |
| The status call reports the quota | 3.6.0 | 3.4.45, 3.5.37 |

`/health` also fails under an alarm, unless it is given `?exclude=NOSPACE`. Only 3.4.16 and 3.4.23 could be run.

## Counting batches

etcd charges a txn for the larger of its two branches. Commits a second from 50 writers, in four alternating trials of 4 s on a busy machine:

| Option | 0.4.0 | With the option |
|---|---|---|
| Wrap the batch in a txn whose unreachable branch has a put | 3,487, 2,825, 2,587, 3,375 | 2,625, 2,062, 2,612, 2,887 |
| **Give the batch's own failure branch the put of a scratch key** | 3,437, 3,137, 2,750, 2,875 | 3,337, 3,062, 2,725, 3,012 |

The wrapper came first, because it never writes. It cost 17%, probably since the gateway decodes each level of nesting again. The scratch key is
written only if a comparison that all commits share fails. Either way a batch is charged for one small put, so the batches in flight, of up to 512 KiB each, can still pass the quota.

## Headroom

A deletion stores a tombstone, and a start a new epoch. Both are puts, so at the quota only a larger quota helps. A warning alone would leave that outage.
New runs are therefore refused in the last 5% of the quota, and at least its last 1 MiB. The usage comes from etcd's `/metrics`, which has the quota in every version.
A creation uses the last measurement and does not wait for a new one, unless that would refuse it or is [over 2 s old](bugs/idle-process-ignores-the-quota.md).

Three nodes, with small runs sealed until an 8 MiB quota refused them (1,189 runs):

| | 0.4.0 | Now |
|---|---|---|
| Seal of an open run | 503 | 200 |
| A creation after 100 deletions | Failed for 45 s | Succeeded after 0.1 s |

**Wrong guess.** That the used size falls with a compaction. It stayed at 2,342,912 bytes through three compactions and three failing txns, and fell to
1,282,048 at the next put. An idle cluster would have refused new runs forever, so a compaction that leaves no headroom now puts the scratch key and measures again.

**Deleted.** After a defragmentation, a probe of 512 KiB used to raise the alarm again, so that the status would fail. It also kept nodes from starting. The status now reads the usage.

**Costs.** 5% of the quota holds no runs. `/readyz` fails under the alarm, because a node that stops then cannot start; a load balancer that follows it also
stops submissions and reads, which would work. Each ingress process sends up to one probe a second to etcd for that, and waits up to 0.25 s for it in an outage.

**Not fixed.** If live data exceeds the quota, no node starts until the quota is raised. `cluster up` exits with that cause, and a node logs it (`tests/known_issues/test_store_quota.py`).

| Option | Why it was not built |
|---|---|
| Start without a new epoch | Only the epoch marks the node's earlier disks and processes as old; see [resumption](replica-resumption.md) |
| Commit the epoch in a nested txn, which old versions do not charge | It relies on a bug of etcd that 3.5.37 and 3.6.16 have fixed |
| A ballast key that a start deletes | etcd has one quota, so waiting seals would take the space first. The last 5% already is such a reserve |

## Large replies

A range request has no limit in bytes, and the size of a value is unknown before its read. A fixed count that is safe for the largest runs would be 3 keys a request, against 128.
So a batch whose reply is refused is halved, and a single range is read in pages at one revision. Other versions of etcd pay nothing.
