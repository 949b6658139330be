# A sealed run silently lacked what only given-up disks knew

**Found by** the long simulations (models). Earlier releases documented it.

**How it showed.** C is down while A and B confirm a pin, a label edit, late records or a deletion. Then etcd and both disks are lost. After
`--allow-missing-nodes`, the run looked intact without the change, and retention deleted it although it had been pinned. The same took no option
if A and B were removed, etcd was restored to before the change, and C alone was asked to remove them again.

**Cause.** The recovery marked only unfinished streams. A removal was committed before the nodes compared the store with their disks, so it
took effect although it got 503, and made C a quorum.

**Fix.**

- If given-up disks, together with any that cannot prove that they are current, are a majority of a run's home group, the run gets
  `missing_witnesses`. Retention skips it until a later pin or unpin, or until returning disks refute that.
- While the given-up disks alone are a majority, the description of a run that was sealed has `lost_disks`, so its exports are marked as incomplete.
- What is left of a group without its removed majority votes only after a majority of all nodes has compared the store. One of them has stored
  each acknowledged removal, so a store from before it is refused, and its recovery needs the option. A removal has a random ID, so
  repeating it does not hide the restore.

**Wrong guess.** The first fix asked that majority before the removal. If most nodes were destroyed, none could then be removed, which the
simulator's `remove_majority` showed in about a fifth of its seeds.

**Cost.** Retention keeps all such runs until an operator unpins them. Each returning disk rewrites them. Until a removed majority's slots have moved, each request for them asks all nodes.

**Test.** `test_sealed_run_reports_*`, `test_retention_keeps_*` and `test_store_from_before_*` in `tests/replication/witness/test_forced_recovery.py`. The
simulator excuses a lost fact only if no remaining disk had it, and then requires the mark.

## Why the facts themselves cannot be kept

`tests/known_issues/test_given_up_disks.py` shows what remains. Compare two executions, in both of which C is down:

1. A client deletes the run, and gets 204. Then etcd and the disks of A and B are destroyed.
2. The same, without the deletion.

The deletion must succeed in 1, since the service promises to work with a minority down. It can have written only to etcd, A and B, as no other
machine was reachable. So all that survives has the same bits in 1 and 2, and any algorithm does the same in both. It can:

| Choice | In 1 | In 2 |
|---|---|---|
| Refuse the run | Right | An outage for good. This is the default: the recovery waits |
| Treat it as deleted | Right | Destroys every run of the group |
| Serve it, and say that it may be outdated | The deletion is lost, but not silently | Right. This is the option |

No choice is right in both, so the operator makes it. The same argument holds for a pin, labels and late records, whose content is gone too. For a
run that was created while C was down, C does not know its ID. It could report that only by refusing every unused ID of the group's slots for good.

More copies move the limit without removing it. A write to all R nodes, or to another group, stops changes whenever one of those is down, and
the argument returns when they are given up too. A backup is such a copy.

[Gates and backups](marks-ignored-by-gates-and-backups.md) respect these marks too.

**Without the option.** If etcd is restored first, and A and B alone had stored anything since the snapshot, no survivor can tell that there was a
restore. Removing or replacing A and B then looks as it does after the loss of two disks, which [holds retention, but sets no `lost_disks`](lost-home-majority.md).

**Review.** An independent reviewer (a model) found the argument sound: no surviving bit depends on the change. The expected failures show a missing run, and a lost deletion, pin, label edit and late record.
