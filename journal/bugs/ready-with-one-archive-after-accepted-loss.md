# All nodes were ready while an accepted loss left a run's records on one disk

**Found by** the simulator: seed 185001058 at b01fb59a.

**How it showed.** Two of an open run's three nodes were removed, and the loss was accepted. The stream was archived on the third node alone. Every `/readyz` passed until the archive had gained other replicas, so wiping that node would have lost the remaining records.

**Cause.** `LastCopies` asks the peers only about archives that may be at risk: those that name removed nodes, or that began with one replica. The acceptance takes the removed nodes out of `Stream.replicas`, so this archive looked like one with three copies. The unarchived stream did count as a deficit.

**Fix.** Nodes that have left a stream with an accepted loss no longer count as its original replicas. The holder has a deficit until a peer reports the archive, also after the successors have become replicas.

**Cost.** About half of the nodes stay unready until the second copy exists. Each sweep asks the peers about such archives, in pages of 500 runs.

**Test.** `test_members_are_unready_while_an_accepted_loss_leaves_one_archive` in `tests/reconciliation/test_deficits.py`.
