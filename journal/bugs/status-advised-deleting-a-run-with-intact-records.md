# The status advised deleting a run whose sealed records were intact

**Found by** an independent tester (a model).

**How it showed.** A sealed run's late records were on another group, whose nodes were destroyed and removed. The status advised `forkline runs delete`, and `accept-loss --all` skipped the run, although `accept-loss RUN` worked.

**Cause.** `find_removed_quorum` treated every final stream as sealed records.

**Fix.** The blocker says whether the run can go on without the stream. If so, the status advises `accept-loss`, and `--all` inspects the run. If the sealed records are lost too, only their blocker is reported.

**Cost.** None.

**Test.** `test_status_advises_acceptance_if_only_late_records_were_on_removed_nodes` in `tests/archives/test_lost_streams.py`.
