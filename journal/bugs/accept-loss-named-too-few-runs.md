# A repeated `accept-loss --all` named too few runs

**Found by** an independent tester (a model), on real processes.

**How it showed.** When the client repeated or hedged the request, the reply named 276 of 400 runs, or none of 4. The operator did not learn which
runs to submit again.

**Cause.** An attempt returned only the runs that still waited when it began.

**Fix.** After its commits, an attempt adds every active run with a loss that was accepted in the current epoch of one of its nodes. A second
command therefore names the same runs. This first fix missed a run that was sealed and archived between two attempts. Reading every
stored run would outlast the request, so the commit that archives such a run writes an empty key under `losses/`, and its deletion removes that.

**Cost.** One list of the active runs, and one of those keys.

**Test.** The two `test_repeated_acceptance_*` tests in `tests/archives/test_lost_streams.py`.
