# Pruning reordered the segments of an abandoned history

**Found by** a developer (a model), by reading the code.

**How it showed.** After a return to older disks, a lost run was in a pass and in the changes of the same rank. Once the pruner had rewritten those segments, the run's older value could be listed first,
which is the one that a restore takes.

**Cause.** The nonce's first byte [orders the two segments](pass-ranked-below-earlier-changes.md), and the pruner drew a whole new nonce.

**Fix.** The pruner keeps that byte. This has no cost.

**Test.** `test_pruning_keeps_the_order_of_an_abandoned_pass_and_its_changes` in `tests/archives/tier/test_metadata_backup.py`.
