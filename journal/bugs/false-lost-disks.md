# A forced recovery marked runs that had lost nothing

**Found by** the long simulations and a review of the manual (models). Earlier releases documented it.

**How it showed.** After `--allow-missing-nodes`, every open run with a missing replica had `lost_disks` for good and failed its gate, also if
the other replicas were current, or if every disk returned.

**Cause.** The recovery stored its suspicion as an accepted loss, which only grows.

**Fix.** The suspicion is `Stream.missing_disks`, and becomes an accepted loss only when the stream closes. Each disk from before the recovery
gives its evidence at its first start on the recovered store, before it serves (`witness/missing_disks.py`). It counts only if it is no
[file copy](old-backups-clear-lost-disks.md), its copy of the
metadata is complete, its log reaches its own checkpoint, and it has reached the last epoch that the recovery knew of its node.

| Evidence | Why no acknowledged record can be missing |
|---|---|
| The disk is back, and its node was neither replaced nor removed | After a recovery, no replica serves before it has pulled from all peers that are not removed. So the stream has waited for this disk, as in a recovery without the option |
| It is back after a replacement, and a majority is still marked | Such a stream serves only after `accept-loss`, whose mark is permanent |
| It is back after a replacement, and the disks that the stream waited for have all its batches | Every replica pulled those before it served |
| A majority's machines remember their last writes, and had recovered all their streams | Each acknowledgement shares a node with that majority. This removes all marks |

Removing a mark advances the placement version, so a seal in progress lists again, and cached values end.

**What stays marked.** A disk that never returns, beside a machine that has rebooted: that machine's block device
[may have been rolled back](../indistinguishable-disks.md), and the two may have acknowledged a record alone. The run with and the run
without that record leave the same bits, so either both are marked or neither is. A closed stream keeps its marks, as do those of 0.3.0.

**Wrong guesses.** "Two complete disks suffice" fails by the case above. So does "two machines that have not rebooted": a rolled-back node can be
admitted, and be killed before it has pulled the record. Its memory therefore also says whether it had caught up. A replacement disk looks
intact in a second recovery, so a mark records the generation that made it.

**A true loss that had no mark.** A restored store can show a run open on nodes that have since sealed it, moved its archive and dropped their
copies. With the new holders given up, the run was sealed again without its records or `lost_disks`. If a majority of a stream's replicas has no
copy of the run, the stream now names the missing home group.

**Cost.** One commit for each marked run and joining disk, at that disk's first start.

**Test.** `tests/replication/witness/test_forced_recovery.py`. It also has the true losses that must stay marked.
