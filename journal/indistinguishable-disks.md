# Rolled-back and cloned majorities that no node can detect

## Problem

Two faults still let a run seal without acknowledged records, and without `lost_disks`. Both copy a whole block device, and both are part
of damage to a majority. `tests/known_issues/test_replaced_disks.py` shows them. The nodes are A, B and C.

## What was closed

A node can only be contradicted by state outside its disk. These are all such places, and each is now used:

| State outside the disk | Detects |
|---|---|
| The checkpoint in etcd | A rollback past a checkpoint or a clean stop |
| The peers | Any rollback of a minority, since a rebooted node asks them before it serves or votes |
| [The machine's memory](bugs/file-copy-passes-for-restart.md) | Any rollback of the disk alone without a reboot, also of a block device |
| Inodes, ctimes and [markers](bugs/file-times-misjudge-restores.md), which only a copy of the block device keeps | File copies of a running or crashed node, on any machine; those from a clean stop [in a recovery](bugs/old-backups-clear-lost-disks.md) |

## A rollback across a reboot

C is down, and etcd does not answer A and B. Compare two executions:

1. A and B lose power at time t. All three nodes start again.
2. The devices of A and B are copied at t. A and B acknowledge a record, lose power, and get the copies back. All three start again.

Afterwards every disk, all memory and etcd have the same bits in both. Only the client differs, and a sandbox exits after its 200. Any
algorithm therefore does the same in both. In 1 it must seal without an operator and without `lost_disks`, because a power loss of any
number of nodes is a promised fault. So it does that in 2. With one copy and one empty disk, 1 is a power loss that destroys one disk, which
is promised too.

The only way out is not to acknowledge in 2: an acknowledgement would need all R replicas, or a write to etcd. Rolling back all three
disks defeats the first, so it would have to be the write. That puts a consensus round into every group commit, and stops all
submissions in an etcd outage, which is a single fault under which open runs must accept records. With etcd up, the window is the 0.3 s
between checkpoints.

## A clone beside its original

A and B reach only each other. Clones of them boot elsewhere, and reach C and etcd.

- To A and B, this is an etcd outage while C is down, such as the loss of a host that ran C and the only etcd member. They must acknowledge.
- To the clones, C and etcd, it is a power loss of A and B. They must seal.

No message crosses between the two sides, so each behaves as in the fault that it cannot tell from this one, and the seal omits what A and
B acknowledge. One side has to give up its promise:

| Option | What it breaks |
|---|---|
| An acknowledgement needs all R replicas, or a read of the epochs in etcd after the fsync | This is safe without clocks, unless all R are cloned. Open runs refuse records whenever etcd and one node are down. While a replica is slow, each acknowledgement waits for etcd |
| A lease from etcd, for which a successor waits | The same, or submissions stop in every etcd outage. Safety would rest on clocks, and a paused virtual machine outlives its lease |
| A crashed disk on another boot counts as damaged | A power loss of a majority ends in `accept-loss` for every open run. Each then fails its gate with a false `lost_disks` |
| The same, only if the node's address has changed | A clone can keep its address, and machines that get a new one at each boot have the previous row's cost |
| A counter or key in a TPM | Virtual machines are cloned with theirs |

None was built: each gives up a promise for an ordinary fault, against one that needs an operator to start second copies of a majority
of running machines.

## A change that all its holders have lost

If etcd is restored to before a change, and A and B, which alone stored it, are emptied or rolled back across a reboot, no bit of that change
is left anywhere. After rollbacks, the state is that after a power loss without the change, under which runs must be served unmarked.

Empty or removed disks differ, as do successors on empty disks beside old processes: the nodes know that a majority was lost, and changes
[wait for an operator](bugs/lost-home-majority.md). They still cannot tell whether etcd was restored, so reads are served without the change.

## A snapshot with the machine's memory

A and B are cut off from C and etcd. Compare two executions:

1. A is paused at time t. B fails, and A resumes.
2. A's memory and disk are saved at t. A and B acknowledge a record. B fails, and A resumes from the snapshot.

A, C and etcd have the same bits in both, and in 1 they must seal. So one node suffices here, since no start makes it ask its peers. A seal that waited for all
replicas would be safe, but would stop while any node is down. `tests/known_issues/test_memory_snapshots.py` forks the simulation to keep the state at t, and the run seals with 5 of 10 records.
It was not run on virtual machines.

## Review

An independent reviewer (a model) checked the three arguments, and found no state outside the disks that they omit. They show that no fix keeps all other promises, not that none exists: a write to etcd before each
acknowledgement would close the rollback and the clone while etcd is intact, and would stop submissions in its outage. That was not built. The third case has no fix at all.
`tests/known_issues/test_undetected_store_restores.py` shows its 404, second seal, lost pin and lost deletion. `test_replaced_disks.py` also shows
a deletion, a pin and a label edit that the originals of a clone miss. Its rollback also stands for false fsyncs before a power loss, which can leave the same disks.

## What the arguments leave

They concern the moment of the seal, and the nodes' own state. A second review (a model) went through what they do not exclude.

| Idea | Outcome |
|---|---|
| A peer has stored a start that an old device and a restored etcd have both lost | Built: [claim IDs](bugs/old-device-reclaims-an-epoch.md). The two starts had left equal entries, so that evidence was unused |
| Mark `lost_disks` after a rollback while etcd is intact | etcd has the same bits after a power loss within 0.3 s of a submission. Every such power loss of a majority would mark its open runs, and fail their gates |
| Mark a sealed run when a holder returns with batches that the seal omits | A replica does not learn which of its batches were acknowledged. One that stored a submission which got 503 has the same log, and that is an ordinary fault |
| The same, with a durable notice from the ingress after each acknowledgement | Not built. It adds a write to every batch, always misses the last ones, and comes after a result that cannot change |
| The originals of a clone send their batches when they learn of their successors | It helps only if the partition ends before the seal. And a superseded process must change nothing, or an old host could disturb its replacement |
| A process that sees its clock jump recovers from its peers | After a pause, it would wait for a peer that is down, although it and the third node are an intact majority |
| The bucket's copy of the metadata | It is further state outside the disks, but it is optional and seconds behind. The two executions can end before its next write |
| The client | A run with `expected_workers` or a roster refuses a seal that lacks a worker. That covers lost records in all these cases, unless the worker has another record or the seal allows an incomplete run |
