# A repeated `accept-loss --all` named too few runs

**Found by** an independent tester (a model), on real processes.

**How it showed.** When the client repeated or hedged the request, the reply named 276 of 400 runs, or none of 4. The operator did not learn which
runs to submit again.

**Cause.** An attempt returned only the runs that still waited when it began.

**Fix.** After its commits, an attempt adds every active run with a loss that was accepted in the current epoch of one of its nodes. A second
command therefore names the same runs. A run that was sealed and archived between two attempts is not named; its result has `lost_disks`,
unless only late records were lost. Naming it would take a read of every stored run, so `tests/known_issues/test_accepted_losses.py` shows it as open.

**Cost.** One list of the active runs.

**Test.** `test_repeated_acceptance_names_the_runs_of_the_first` in `tests/simulator/test_lost_streams.py`.
