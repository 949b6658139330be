# When a node is ready

**Problem.** `/readyz` of 0.4.0 meant that a node counts toward every quorum: it had its metadata and its open runs. Archives are in no quorum, so a
node on a new disk passed with none. An independent tester (a model) replaced three disks in turn, each once all nodes passed, and destroyed the
records of 54 of 100 sealed runs. Another returned each node to an old copy of its directory, waited for `cluster status`, and lost 49 and 62
of 100. The status took any batch of an archived stream for a whole copy, and a start for compared before its first poll.

**Rule.** A node is ready only if stopping or wiping any one other node loses none of its data. It must also not flap under load, stay ready beside a dead peer,
ignore an archive that nobody has, let a stopped cluster start, and cost nothing for each run at a probe.

| Option | Outcome |
|---|---|
| Fail while `missing_archive_count` is above 0 | Not built. The count had the two holes above, rises whenever a replica lags, and stays above 0 on all nodes for one lost archive |
| Use the cluster's health | Not built. One dead node would make all unready |
| Wait once after the start, and stay ready | Not built. It misses a node that was paused or cut off, vanished files, and a lagging node whose peer dies |
| Compare with etcd and all peers at every probe | Not built. It is exact, but a probe would wait 1 s for each silent peer, which is Kubernetes' default timeout. Clients probe too |
| Track the missing streams, and ask in the background who holds them | Chosen: `reconciliation/catch_up.py` |

The rule alone would let a new disk pass while two peers hold its archives, and a rolling replacement would then stop only at the last copy. So
what a catch-up finds must be copied, and only what the node misses later is judged by its number of holders.

A peer that is down cannot say whether it holds an archive. Waiting for it deadlocks a start in order, and lets one archive that was lost long ago keep a
restarted node unready. Not waiting lets a new disk pass while the last copy is on that peer. The disk's history decides: a flag in the header of its metadata is set with
the first write to a partial table, and cleared after the catch-up, so it survives a restart in mid-copy.

**Wrong guesses.** Each has a test in `tests/reconciliation/test_catch_up.py`.

- Each node's own share seemed enough. Replacing nodes under new names lost the run, because a new node has no share yet. Asking peers whether they were unready left a
  window of 0.5 s, which the test hit. The holder now reports an archive whose other replicas are removed.
- Only a new disk asked for that report. Shrinking six nodes to three, each removal once all others were ready, destroyed the records of 426 of 900 sealed runs:
  the successors were not yet replicas, so they lacked nothing. The holder is now unready too. Failing during the sweep after any removal would
  have made all nodes unready at once, so until the sweep ends, the holder consults its counts by group.
- A node that reached neither etcd nor a peer kept its verdict, and was ready at once after the partition.
- A peer's unverified file counted as a copy. The restart of a node with a damaged file of a lost archive then made both other nodes unready.
- The first node of a stopped cluster is ready for the 2 s in which refused connections are tolerated. With clients retrying, the catch-up used those up.
- Pulling missed batches at the first listing, not the second, would save 1 s of a restart. It hid two planted bugs from their scripts, and was undone.

The new timing also exposed an older race: a recovery of the metadata asked a node whether its disk was complete before that node had read the
peer's entry that proves it old. The recovery then ended without a run.

**Counting copies.** `under_replicated_run_count` ignored dead nodes. A scan when a node falls silent would read every run at the worst time, and a dictionary of runs would take
an estimated 250 MB at 2.2 million. Each replica instead counts its runs by their set of groups, during the sweep that it makes anyway. The replicas report
numbers and not IDs, so overlapping faults give a lower bound.

**Measurements,** on a 32-core machine that other jobs shared; one trial each.

| Case | 0.4.0 | Now |
|---|---|---|
| Three disks replaced in turn at `/readyz`; runs of 100 MB | 54 of 100 lost | 0 of 60 |
| Three old copies in turn at `cluster status` | 49 and 62 of 100 lost | 0 of 100 |
| Simulated rolling replacements under load | 10 of 40 seeds fail with the rule disabled | 0 of 300 |
| Failed probes of healthy nodes at 15,000 records/s, while a peer restarts, dies and is wiped | | 0 of 1,663 |
| The same in an overload: 25,000 offered to nodes of one core, 12,000 to 20,000 served | | 0 of 1,671 |
| Ready after a restart, and on a new disk with 0.8 GB, at 15,000 records/s | | 4.1 s and 6.2 s |
| Ready after a restart with 50,000 sealed and 50,000 deleted runs (`benchmarks.scenarios.stored_runs`) | 11.9 s | 12.4 s |

**Cost.** A new disk is unready until it has all its archives. By its constants, the reconciler starts at most 512 copies a second, so 2.2 million small archives would take over an
hour. A node that cannot reach etcd while its peers can is unready, although it serves open runs. Neither check reads archives, so corruption stays unknown until a scrub.

## The seconds after a peer's death

The background verdicts were up to 4 s old: two repairs to notice a missed batch, 3 s for a late append, and 1 to 2 s to declare a peer down. A node that lagged
passed `/readyz` meanwhile, and wiping the remaining holder lost records.

| Option | Outcome |
|---|---|
| Shorter timers | Not built. Any window loses the records of an orchestrator that acts within it |
| Unready whenever a peer is silent, until the next comparison | Not built. Both survivors would be unready together after every death |
| Compare once after a peer falls silent | Not built. A peer that is cut off from only this node still acknowledges, and can die later |
| Each probe asks the peers, and compares only if one is silent or catching up | Chosen: `reconciliation/redundancy_check.py` |

A healthy cluster pays one small request to each peer. The comparison covers only the streams that a peer reports as changed, and waits 0.2 s for one
silent peer. Under load, a dying ingress leaves its last appends on one survivor, so the probe pulls them at once instead of failing.

## Evidence in place of known risks

0.5.0 still passed in five states that each lost or blocked data, because it failed only for the risks that it listed.
[The bug's entry](bugs/ready-without-redundancy.md) has the rule that replaced the list, and a review of every signal of health.

## The resulting rule

To learn what it lacks, a node compares its disk with etcd and its peers, and is unready meanwhile. It does so at each
start, after a pause of 2 s, and after archive files have vanished. It also does so if it has not reached etcd for 13 s
while its peers have.

Under load, a node always lags a little, and that alone should not make it unready. So its readiness depends on where the
missing data is, and on how the node found out:

| The data that the node lacks is on | If that comparison found it | If the node has missed it since |
|---|---|---|
| Two or more peers that answer | Unready until it is copied, unless the disk is intact but full | Ready |
| One peer that answers | Unready until it is copied | Unready until it is copied |
| No peer | Ready. `cluster status` names the run | Ready |
| No peer that answers, and some are down | Ready on an intact disk. A new or old disk waits until those peers start or are removed | Ready |

If no answering peer has an archive, [the batches in their logs](bugs/ready-beside-remains-of-a-lost-archive.md) count in its place.

The table decides whether a node has caught up. Each `/readyz` then polls etcd and asks the peers, which takes up to 0.8 s, and fails in these cases:

| Case | Exception |
|---|---|
| The node lacks something that exactly one answering peer holds. It first tries to copy that | |
| A peer has failed or is removed, and the node's log does not finish its pending writes within 1 s | |
| It lacks an archive that no answering peer holds, and a silent peer may | That peer has reported that it lacks the archive |
| Silent, removed and recovering nodes are a majority of one of its unarchived streams, and one is silent | |
| It cannot read etcd, a peer has failed, and too few of the others remember the changes since its last poll | |
| It or a peer has a deficit | It is an endpoint; or a member refuses connections, and has not answered since this node's start; or a member has yet to be restarted with a higher replication factor than 1 or 2; or it is the only member |

A peer that has been down since the node's start does not count as silent. A node on a new disk also waits while any stream is on only one node.
