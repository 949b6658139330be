# An interrupted creation kept a drain from ending, and the status passed

**Found by** an independent tester (a model), on real processes.

**How it showed.** An ingress was killed while it stored a roster, and the client gave up. A later drain of one of the run's nodes still showed an open
run after 60 s. Nothing said which.

**Cause.** Only its writer can close a roster, so it cannot be evacuated, and the status did not look at streams on leaving nodes.

**Fix.** The status fails, names the run, and says to create it again or delete it. Either ends the drain. Closing the roster short would not spare
the operator that step, and would disturb a creation that is merely slow.

**Test.** `test_status_names_an_unfinished_roster_that_delays_a_drain` in `tests/archives/test_lost_streams.py`.
