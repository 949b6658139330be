# The remedy for a diverged open run marked it as partial

**Found by** an independent tester (a model).

**How it showed.** The `runs submit` command that the restore printed gave the run the label `incomplete_import`, and gates refused it after
its seal.

**Cause.** That command copies an archive's gap to its run. Its batches also counted as arriving in the archive's order.

**Fix.** `restore --run` adds the missing records if the run is open on both sides with one `created_at`. A restore of all runs still
refuses, and names that option, so merging stays the operator's decision.

**Cost.** With `--run`, such a run no longer makes the restore exit with 4.

**Test.** `test_refusal_of_a_diverged_open_run_names_the_command_that_merges_it` in `tests/backup/test_backup_restorer.py`.
