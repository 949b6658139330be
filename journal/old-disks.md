# Old disks together with a lost store

## Problem

A [long simulation](promise-check.md#a-long-simulation) left 13 of 100,032 random seeds and 5 of 4,032 directed ones failing. Eleven had
lost etcd beside an old or cloned disk, and the guarantees had been widened to exclude any old disk. That exclusion was too wide. In
most of those seeds the evidence existed, and in one the node had even logged that its disk was old, and then voted.

## What can be detected

The test for each case was whether the nodes that answer can tell it from a fault under which they have promised to serve.

| Evidence | Before | Now |
|---|---|---|
| The start finds the log behind its checkpoint | The log was damaged, but the copy of the metadata voted | The disk counts as empty until its peers have checked the store. It is marked before the epoch is committed, which would hide the evidence |
| The disk's own checkpoint names another inode, and a process that may still run | Used only while etcd had that checkpoint too | Counts without etcd, for the vote and for the log |
| The disk has missed an epoch or a cleared notice | "Outdated", which a recovery accepted if every node had joined | Counts as missing. Only the weak sign, a witness table without the epoch, stays acceptable: a full disk leaves it too |
| It has missed an epoch, but reaches that epoch's restored checkpoint | Contested | Damaged |
| An empty disk before the first handoff | Voted at once, so that a disk of 0.1.0 could | The node's previous entry tells the two apart by its protocol version. If the first start of an upgrade crashes, the second waits for the peers, which saves a stored flag |
| A block device from the same epoch, with a store that is no newer | | Not detectable: it is a reboot |

| Option for the last row | Why not |
|---|---|
| Every reboot asks the peers before it votes | With R = 3, one node down and another rebooted could create no run. That is a common fault, and promised |
| A recovery always waits for every node | It helps only if some node finds the store stale, and a recovery without a minority is promised |
| Any missed epoch damages the log, also while etcd is current | Built, and reverted. It broke the documented repair of putting back an intact copy of the directory after a start on a corrupt one |
| Mark every run after any recovery with a replaced disk | `lost_disks` fails gates, and one lost disk is a promised fault |

After `--allow-missing-nodes` the operator has already given up data, so there every unfinished stream with a missing replica is
marked. A seed had lost records with one replica missing and another cloned. The cost is a false `lost_disks` when the other two are current.

0.4.0 [takes the first two](bugs/old-disk-with-lost-store.md), which removes the excuse below.

## The simulator's excuse

The damage budget had avoided an old disk beside absent nodes, which also hid the detectable cases. It no longer does, and a new fault
aims at them. An oracle decides from ground truth whether a violation is excused, and the seed
then ends, since the state after a second creation has no specification. Taking the node's own verdict as the excuse would have been
shorter, and would have excused every bug in the detection. With detection disabled, the scripts show that the oracle refuses.

## What the wider search found

| Fault | Fix |
|---|---|
| A recovery counted an old disk's copy as a vote against a seal that it lacked, and dropped a confirmed seal | A missing node may have held any fact, whatever its disk has now |
| A restored store gave one epoch to two starts. Merging their entries took the minimum of `damaged_before_epoch`, so a lost log was forgotten, and acknowledged records with it | The maximum, unless an entry says that the damage was repaired |
| A returning seal was merged into a run that had acknowledged more on a replacement disk | That disk now refuses to start |
| A run that was created again after a forced recovery reused its stream IDs. Batches that a lagging node had kept counted in the new run. A segment that was never freed gave it away | Stream IDs carry the number of the last forced recovery. A tombstone frees the batches of streams that it does not list |
| A returning run named nodes that the store lacked. Its description and all lists failed, and the nodes could not be removed | They are stored as removed |
| A delayed commit gave a restored store a notice cursor of a later epoch, and the node never finished a start | The node's entry decides whether its epoch has ended |
| A list lacked the runs of a removed home group until its slots were copied | It is refused until then |
| A delayed first value returned to a node that the run had left. The earlier fix had exempted first values, to save a read in each creation | The read is made if the value is older than the last departure |
| A recovery went on unasked although a whole home group had been removed, and its slots had not moved | It needs `--allow-missing-nodes` |
| A damaged disk whose start was repeated claimed the new epoch, with the positions that it had lost, and a third start condemned that epoch too | An old disk claims nothing |
| Only the store recorded which batches a start had found corrupt, so a lost store made that log look whole | The disk's own checkpoint records them too |
| A recovery did not count a removed node as a possible holder, and dropped a confirmed seal | It does, like a missing one |
| A store that was restored and put back during one list gave it old values | The values are read together with the newest anchor of the search |
| One lost ping kept a peer unreachable for 2 s, since requests to an unreachable majority are refused unsent | Such a refusal sends one more ping |
| A former home went on reporting a run without a quorum after its deletion | It reports only the runs that it still follows |
| A wrong fix: a store that was emptied between two reads of a start made an intact disk count as old | A check that no intact disk is ever incomplete found it in 1 of about 5,000 seeds. A store that is behind the disk is no evidence |

Four failures were the simulated operator's. It gave up while its own `accept-loss` waited for the 10 s timeout of a message that a fault had dropped, miscounted the
majority of four replicas, missed a destroyed node whose first commit arrived late, and missed a store that only a request could
show to be stale, because a retry had repeated the anchor's change at the same revision.

| Change to the checks | As strict? | Shown by |
|---|---|---|
| A seed ends at a violation that the oracle explains; the budget no longer avoids such faults | Wider faults, and a narrower excuse than the exclusion | `vote_with_old_disk` and `vote_with_new_disk` are not excused |
| A forced recovery excuses only late records whose stream it may lack, and only until that returns | Stricter | `skip_late_stream_after_forced_recovery` |
| A mark for a minority of replicas forfeits records only after a fork | As before, since such marks are new | `mark_only_missing_majority`, and that script's assertion without a fork |
| A refused client waits for the operator's pending request, up to 30 s, and still has ten attempts | As strict | `ignore_accepted_loss` |
| A node whose disk cannot vote no longer counts toward the home quorum that must show a pin or deletion | Looser, to match the guarantees | No planted bug. An intact disk may never count as incomplete |
| A recovery may refuse for a node whose full disk did not store its epoch | Looser | No planted bug |
| After a repeated revision, the operator requests each run, and recovers if the store is then stale | Looser. Removed again with the [second anchor](#a-value-from-before-a-restore) | |
| After a forced recovery, the operator deletes a run whose logs hold a stream that its value lacks, and restarts those replicas | That run's final reads are 410. Its segments must then be freed | Reverting the fix fails a script |

Two more came from the simulator itself: its clock gave two creations the same `opened_at`, and its workload routed a run to the one
replica that was left of a stream.

## A removed majority

`accept-loss` had refused such a run, since shrinking its stream would acknowledge on one disk. Shrinking and fencing it in one
commit does not, and the evacuation that drains already use takes the rest. The successor needs no announcement: a reader with the old
placement cannot find a majority. An ingress that has cached the run refuses one more submission.

## A value from before a restore

A node checked only the oldest and the newest value of a write against the store, and only at the next write. A value from before a restore
could arrive between two valid ones. In seed 466957 at 3dd294b two nodes confirmed such a creation, one was replaced, and the run got 404.

| Option | Outcome |
|---|---|
| Read every new value before the write, in the request of the anchors | Chosen. The same read replaces a special case for runs that have left the node |
| Mark the store as stale if it lacks such a value | No: nobody may have confirmed it. The write is refused, and a node that has stored the value marks the store |
| Store the store's current value in its place | Not built. Under frequent changes a caller would always be told that its value is outdated |
| One anchor, now that no value is unchecked | Built, and extended. A retry can repeat the anchor's commit at its revision, which the simulated operator had been excused for |
| A second anchor, of another run and transaction | Chosen. It reuses the stored field of the old second anchor. Two exact repetitions still deceive a node |
| A chain of tokens, each committed on the condition of the previous one and of the new values | Would close that too. Not built: one more commit for each write, which any concurrent change fails |

`scenarios.creations --open-runs 2000 --seconds 6`, three nodes and three etcd members on 18 cores of a shared machine, alternately:

| | Before | After |
|---|---|---|
| Creations a second | 657, 790, 737 | 671, 716, 734 |
| etcd CPU for each, ms | 6.9, 6.4, 6.6 | 7.0, 7.1, 6.9 |
| Replica CPU for each, ms | 1.27, 1.14, 1.17 | 1.27, 1.26, 1.23 |

In seed 625694 a node had dropped its copy of a run that had moved away, but not yet the archive, when the store was emptied. A forced recovery
from that node knew no such run, so nothing removed the file. Deleting unknown archives was rejected, since one may be the only copy. A disk now
keeps a run's copy as long as it has one of its archives.

The simulator's excuses were narrowed at the same time. No old disk excuses an invented or repeated record, a wrong digest, or an unrequested
deletion or loss. An unfilled disk is no member of an unaware quorum. A full disk is excused only until it has stored its epoch. The operator deletes a
run only for streams from before the last forced recovery. The next run found three more faults, each now a script that fails without its fix:

| Seeds at 4101cde | Fault | Fix |
|---|---|---|
| 1048076, 1055600 | A delayed checkpoint of the previous epoch matched a revision of the restored store. The live process took its epoch for ended, and freed no segment | The node's entry decides. The process then rewrites its history too |
| 1030636, 1031763 | A node saw an emptied store, which was put back. It cleared notifications before its sweep had ended, so its intact disk looked rolled back | Such a disk clears none until then. Resetting its revision to 0 would have discarded evidence of a real rollback |
| 1060968 | A run was deleted while its archive was being copied. The tombstone showed no work, and the file stayed | Any new version repeats a pending job |

## Cost of the tests

A search for a planted bug now injects only its own fault. The expected CPU time of the 15 searches fell from about 110 s to about 65 s,
estimated from up to 8 finds each. A seed's profile is flat, apart from listing a node's slots, which took 6%. The short fault test
spends its 125 s starting processes, so it was left alone.

## Seeds

Each run used new seeds, on machines of 8 cores, and its failures were fixed before the next one. "Ended" seeds reached an undetectable old disk.

| Commit | Random seeds | Failed | Ended | Directed seeds | Failed |
|---|---|---|---|---|---|
| 97489b9 | about 85,000 | 5 | 20 | 22,500 | 4 |
| 3dd294b | 125,000 | 9 | 29 | 7,590 | 0 |
| c5968fc | 107,000 | 5 | 26 | 7,584 | 0 |
| 4101cde | 80,000 | 5 | 25 | 7,560 | 0 |
| 22f71b9 | 120,000 | 0 | 24 | 7,524 | 0 |

At 4101cde the random seeds were the first 1,000 to 6,000 of each block of 6,000 from 1,000,000 to 1,143,999; the run was stopped to test its fixes.
At 22f71b9 they were 1,200,000 to 1,319,999. Its directed seeds start at 1,200,000 for each fault, and 73 of them ended.

| Directed fault | Nodes | Seeds at 22f71b9 |
|---|---|---|
| `replace_store_without_majority`, `replace_store_and_damage_majority`, `replace_store_and_roll_back_disk` | 3 | 2,004 each |
| `replace_store_and_roll_back_disk`; `remove_majority`; `restore_after_creation` | 5; 6; 9 | 504 each |

One clean run bounds the failure rate at about 1 in 40,000 seeds (95%). Each earlier run found new causes, so rarer ones are likely.
