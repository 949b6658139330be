# A replica that dies during an etcd outage

## The problem

A replica takes a new epoch in etcd at each start. During an outage, two process faults on three nodes therefore stopped every run, although all disks were intact.

## Why an intact disk is not enough

A replica makes two promises in memory only, and a start reads both from etcd again.

- **Fences.** A stores a batch, and its reply is delayed. A seal stores its fence on A and C, and lists B and C, which lack the batch. B restarts, forgets the fence and stores
  the batch. A and B have now acknowledged a record that the seal omits.
- **Its peers' epochs.** A confirms a batch, is wiped, and recovers from B and C. C restarts, forgets A's new epoch and confirms the delayed batch. A's old reply counts, so one disk has an acknowledged record.

## Options

| Option | Outcome |
|---|---|
| Resume from the disk alone | Unsafe, as above |
| Fsync every fence and epoch before the reply | Not built. It adds an fsync to every seal, and fails on a full disk |
| Take a new epoch from the peers | Not built. It is a second consensus protocol |
| **Keep the state in the supervisor's memory during an outage** | Chosen. Nothing is written while etcd answers |
| Also resume after a restart of the whole node | Rejected; see below |

The copy is erased in the same step that changes a fence or an epoch, and written again within 0.5 s. The successor needs that copy, the log up to the last position in shared memory,
and the exact write count of the node's metadata. It then has everything that the old process had promised, so its peers see a pause, which the protocol already tolerates.
That also covers an automatic removal or a second process for the name meanwhile: a paused process can miss those too. The successor's metadata store fails every call, so
no checkpoint or cursor has two writers in one epoch. It exits for an ordinary start once etcd answers, and leaves the copy, so that the next process resumes if etcd has failed again.

A restart of the whole node is different. After a clean stop, the checkpoint is final, and later starts trust a copy of that directory. If the epoch went on, such a copy would lack
acknowledged records and nothing would show it: only a new epoch in etcd marks it as old. After a kill, etcd's checkpoint names the memory of the old supervisor, which would lack the new positions.
Both weaken the detection of old disks. The node's peer ports can change too, and its other processes need etcd to start.

## Measurements

Three nodes of one core, 926 records a second, and an outage of 90 s in which one node is restarted and then another's replica is killed. One trial each, on a busy machine.

| Last 60 s of the outage | 0.4.0 | With resumption |
|---|---|---|
| Records a second | 614 | 929 |
| Slowest acknowledgement | 26.8 s | 0.68 s |
| Submissions that got 503 | 9,004 | 0 |
| Provisional and sealed results after the second fault | 503 | 200 |

## Limits

A replica that dies in the first 2 s of an outage has no copy. Two restarts of whole nodes still stop a group of three until etcd returns.
