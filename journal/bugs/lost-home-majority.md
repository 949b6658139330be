# A home group that had lost a majority of its disks went on confirming

**Found by** the simulator, and documented as impossible to detect. An independent reviewer (a model) showed that the nodes can detect it.

**How it showed.** The nodes are A, B and C.

1. C is down while A and B confirm a pin or a deletion. etcd is restored to before it, and A and B start on empty disks, or are removed. The run was served
   without the change and without `lost_disks`, and retention could delete it.
2. A and B are replaced on empty disks while their old processes reach only each other. A deletion got 204, and the old processes went on acknowledging records.

**Cause.** An empty disk was admitted to its home group once all peers had answered, even if they were empty too. Nothing then vouched for the store, or
told the old processes of their successors. An open run's records had the rule for a damaged majority, and its metadata had none.

**Fix.** `witness/lost_homes.py`: a group of which a quorum is removed or lacks its votes confirms no change, tombstone or absence.

- Its new disks vote on reads of live runs and on lists, once the whole group has checked the store and they have copied it. Retention asks for a full vote.
  A change is also refused before its commit, or reads would show a pin that got 503, and a refused deletion would hide a sealed result.
- A start on a disk without its node's votes stores `Node.lost_vote_epoch`, and its admission clears that before the first vote. So a disk that was only
  unmounted still has all votes when it returns, and ends the wait without a mark.
- `accept-loss` sets a flag in those nodes' entries, for their present epochs. They then give the group's runs `missing_witnesses`, which
  holds retention, and are admitted. The replicas do that, since a pass over all runs can outlast any request.
- A removal is already the operator's decision. The handoff marks the runs, which wait for it.
- A run's streams can be on other nodes than its home. So a tombstone is not confirmed either while a majority of a stream's disks is replaced and not given up.
  The status names such a deletion once a request has met it; the simulator found that it passed at first.
  `accept-loss --all` covers it too; at first it did only if those nodes were a majority of one home group.

| Option | Outcome |
|---|---|
| Mark the runs at admission, and serve | Not built. Unmounted disks would leave marks, a 404 cannot carry one, and old processes would still miss changes |
| Only refuse a deletion before its commit | Not built. The disks can be replaced between that check and the confirmation |
| Refuse reads too, and give every sealed run `lost_disks` at the acceptance | Built, and undone |

**The full refusal** closed case 1, which needs three or four faults. It cost this after the mere loss of two disks:

- Sealed results got 503, although 0.3.0 promises them with a damaged majority. So did all lists, and an operator could not back up before `accept-loss`.
- Afterwards every sealed run of the group had a false `lost_disks` for good. Gates against old baselines needed `--allow-incomplete`, which waives real gaps too.

**Open in 0.4.0;** [later releases mark the runs](../cluster-identity.md). In case 1 the run is served without its pin, deletion or late records, and without `lost_disks`; only retention keeps it. Take case 1 without the
change and the restore: C is stopped for a while, and A and B lose their disks. C's disk, etcd and the empty disks then have the same bits, and the sealed result
is promised and complete. So any rule that refuses or marks the first state does so in the second.

**Wrong guesses.** Marks in the store looked sufficient. But retention had read a run before its mark, the admitted nodes confirmed that value, and the run was
deleted. They now copy the marks before they vote, and the deletion's commit checks them. A start that finds only its log damaged was first
taken to have all votes. After a rollback it then voted, which made the true disk an old one. That exception now needs a clean stop.

**Cost.** With a majority of a home group's disks lost, its unused IDs and all changes of its runs get 503 until the disks return or the loss is accepted, and so do
its reads while etcd is down too; 0.3.0 served them. Afterwards retention keeps every run of the group until it is unpinned, also if etcd was never restored.
A process that changes runs reads the nodes' entries up to four times a second.
Replacing a minority costs one more commit and fsync.

**Test.** `tests/replication/witness/test_lost_homes.py`, and `test_lost_home_majority_serves_gates_and_backups_but_no_deletion` in `tests/cluster/test_damaged_disks.py`.
`tests/known_issues/test_undetected_store_restores.py` shows what is open. The simulator now excuses
an old process's reply only beside a clone, and fails if a disk that it never damaged counts as lost.

**Review.** An independent reviewer (a model) found the argument for the open case sound. etcd's Raft term and cluster ID do not help, since a copy of its data directory keeps both. The full refusal remains the only fix, and breaks the promise of sealed results.
