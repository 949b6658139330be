# The status advised `accept-loss` for a sealed run, where it has no effect

**Found by** an independent tester (a model).

**How it showed.** A sealed run with a roster had lost all archives. The status advised `accept-loss`, which referred back to the status.
Without a roster, the status named neither the run nor a command.

**Cause.** Replicas reported the loss of a roster, but not that of sealed records, which makes every other loss of the run unacceptable.

**Fix.** They report that too. The status then names the original directories and `runs delete`, and omits the run's other blockers.

**Cost.** A node that has neither the archive nor the batches asks the replicas once more after each failed copy.

**Test.** `test_status_names_the_remedies_for_lost_sealed_records` in `tests/archives/test_lost_streams.py`.
