# Damaged disks and duplicate processes

## Problem

0.1.0 could not tell an old or empty disk from a current one, so after every unclean start a node
recovered from "all peers together". Two emptied disks of three therefore recovered from each other, and
the run sealed with 10 of its 100 acknowledged records. Old processes beside their replacements, and one
copied directory under the same URL, acknowledged records that the seal omitted. A replica that its own
supervisor restarted was as suspect as any other, and blocked reads while a second node was down.

## Design

**The checkpoint describes content.** It lists each segment's random salt, durable size and entry counts.
A disk reaches it if it has those tables. The segment is the unit, so the size does not depend on the
number of runs.

**Each stream has a base epoch on each node:** the epoch in which it was opened, or last recovered. The
history in etcd says which disk ran each epoch, and keeps the last checkpoint of a disk that has gone. A
disk that returns takes its epochs back. It does not get the streams that a stand-in has recovered
meanwhile, because the stand-in stores that recovery before it confirms anything.

**Four levels of trust** (`Trust`), because "may lack its last writes" and "its predecessor may still run"
are different doubts. The supervisor keeps every commit's position in shared memory, which makes a
restart of the replica process as exact as a clean stop.

## Why no two processes split a run

Claim: every acknowledged batch is in every later selection, unless a majority has damage that no
checkpoint proves. Acknowledgements make no etcd call, and nothing below uses a clock.

1. A quorum discards a reply whose epoch any other reply, or the stream itself, shows to be superseded.
2. A new process P of node A confirms or lists an older stream in two cases only.
   - Its predecessor has provably ended, on the same disk: it stored a final checkpoint, after which it
     answers nothing; or the kernel is the same and P holds the directory lock, or finds the process gone.
     The two are then one sequential process.
   - P has recovered the stream. Its sources adopted P's epoch before they listed. They are R - majority + 1
     caught-up peers, or all peers with less than a majority damaged. So every quorum with A's old process
     has a member that either listed the batch for P, or reports P's epoch and voids the old confirmation.
     A later process of that member reads P's epoch from etcd at its start.
3. The sources of a recovery are themselves subject to 1. Of two nodes that start at once, each commits its
   epoch and then reads the other's, so at least one knows of the other.
4. If a majority is replaced or copied at once, the new processes are damaged, so they never get past 2.
   The old majority may go on acknowledging, and nothing contradicts it: no seal happens without it until
   an operator accepts the loss.
5. The sealer reads all epochs after it has committed the fence. A process that began earlier has
   superseded its predecessor for this sealer. One that begins later reads the fence at its start.

The plan was to compare the epochs in the seal's last compare-and-swap. Step 5 gives the same guarantee
with one read, and a restart during a long reduce does not void the seal. It also made the fence in a
survey's reply redundant, so that was removed.

Exiting and staying down are for liveness only. The marker file and the probe of the running process
prevent two processes from taking the name in turn. With both disabled (`take_the_name_back`),
200 seeds still pass.

## Options that were rejected, on paper

| Option | Why not |
|---|---|
| A counter in a file, mirrored in etcd | Detects a rollback of the whole directory, but not a removed `log/` or segment |
| Batch sets in the checkpoint | Would heal a lost majority whenever the third replica has everything. But it grows with the open runs, and after a crash it would turn a refusal into a silent loss of the last interval |
| A crashed disk that reaches its checkpoint counts as intact | Reads would go on with one node down and one crashed. One short rollback would then lose records |
| Leases, so that an old process stops by itself | Safety would rest on clocks, and acknowledgements would stop in an etcd outage |
| The URL as a process's identity, as in 0.1.0 | A clone can have the same one. A copy has another inode, and a cloned machine another boot ID |
| Recoveries in the node's entry, or in every checkpoint | Every replica lists the nodes twice a second. With 10,000 open runs the list is about 100 kB, so it has a key of its own, written only when it changes |

One cost is new. After a reboot a node cannot know that it is not a cloned machine, so it confirms nothing
until it has recovered. In 0.1.0 it acknowledged at once, and a clone could then make a read go backward.

## Measurements

On a 32-core VM under other load, with real nodes and etcd:

| Quantity | Result |
|---|---|
| Writes to etcd under a stream of submissions, 3 and 5 nodes | 10.0 and 9.9 a second in the whole cluster; none when idle |
| A checkpoint of one segment | 334 bytes |
| Two of three nodes killed right after an acknowledgement that followed a pause, and rolled back (one trial) | Refused; the first write after a pause is checkpointed at once |
| Time to ready with 1,000 open runs: after a clean stop, a crash, on an empty disk | 2.9, 2.8 and 5.7 s |
| `accept-loss --all` for 1,000 runs | 21 s |

Each mechanism has a planted bug, and a script in `tests/replication/recovery/test_damage.py` or `test_races.py` that
fails with it. Random seeds find fewer of them, since repair closes most windows within milliseconds:

| Planted bug | Failing seeds of 200 |
|---|---|
| `count_refusal_as_confirmation` | 18 |
| `forget_absent_disks` | 10 |
| `recover_from_damaged_majority` | 1; 5 after the composite fault kept the third replica from fetching |
| `confirm_beside_old_process` | 4 |
| `hide_accepted_loss` | 2 |
| `ignore_checkpoint_positions`, `recover_without_loss_notice` | 1 each |
| The other twelve | 0 |

Rebuilding an archive from a log hid `archive_on_one_replica` from 2,000 seeds, where 3 of 200 had found it.
It now loses data only if no other log has exactly the sealed batches, so a script arranges that.

## Wrong guesses

| Guess | What showed it | Fix |
|---|---|---|
| Every quorum after an accepted loss has a replica that knows of it | 3 of about 5,400 seeds. A peer's acceptance lowered the count of damaged disks, so a replica recovered without having read it, and a result lacked `lost_disks` | Surveys carry the acceptance |
| New runs may use stand-in disks, since only older runs are damaged | Writing the fault test: mounting the volumes, as the error advises, then destroys a majority of each new run | Placement needs a healthy majority beside unrecovered disks |
| A stream that is archived while stand-ins run is too rare to matter | The first run of the fault test on real processes. Copies built the archive, the originals returned with every batch, and the manifest was gone | A replica builds from its own batches, and the digest decides |
| A replica that reports itself settled has recovered every stream | 2 of 2,000 seeds stalled: a creation that was delayed across two replacements named both old epochs | None in the product, where the refusal is right. The simulator's operator accepts such a loss |

A torn write leaves an entry whose table is intact and whose data is not. Counting it as a lost batch at
the second restart would have blocked a run after a power loss of all nodes, so a position has two counts.
