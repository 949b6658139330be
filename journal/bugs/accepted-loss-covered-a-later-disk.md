# An accepted loss covered a later disk, whose records were then deleted

**Found by** an independent tester (a model).

**How it showed.** Two of a run's three nodes lost their disks while the third was stopped, and the loss was accepted. The third then started without its volume. The status passed, and the run sealed with 1 of 51 records. `lost_disks` omitted the third node. When its volume returned, the node dropped the only copy of 50 records.

**Cause.** An acceptance made a disk count as undamaged before it had copied anything, so the third disk looked like a minority. A node salvaged its log only if the acceptance named it.

**Fix.** A disk counts as damaged until it has recovered. A damaged majority blocks the stream unless every member is accepted. A removed node is a member too, and its acceptance stores the epoch after its last one, so that an acceptance of its earlier disk does not cover the removal. Every node compares its log with the archive of a stream that has an accepted loss, and salvages it if they differ. That also saves the records of a volume that returns to a run which 0.5.0 sealed in this way.

**What failed.** The planted bug `recover_without_loss_notice` no longer broke a promise, because a replica now waits until it knows of its own acceptance. It now also hides the peers' accepted damage.

**Cost.** A second `accept-loss` if another disk of the run is lost before all accepted ones have recovered, even where one of those has every record. Each replica of such a run builds one more archive. One that missed batches may salvage records that the run has. A stream's listing has one more field.

**Test.** `test_acceptance_covers_no_disk_that_is_lost_before_the_others_have_recovered` and `test_acceptance_covers_no_node_that_is_removed_before_the_others_have_recovered` in `tests/replication/recovery/test_damage.py`.
