# A test deleted archives that a node kept rebuilding

**Found by** a developer (a model), in a run of CI.

**How it showed.** `test_gates_refuse_a_sealed_run_after_the_loss_of_its_late_records_is_accepted` timed out once, because `accept-loss` found no loss.

**Cause.** The test deleted the archives in a loop, from the moment that they existed. One node noticed that while its log still had the batches, kept them, and rebuilt the archive. No record was lost, so the cluster was right.
Once, the loop also deleted a file between its rename and the reading of its size, and that replica restarted.

**Fix.** The test waits until no log has a segment, and then deletes the archives once. Its assertions and its timeout are unchanged.
