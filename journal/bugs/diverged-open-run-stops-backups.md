# The documented remedy failed for an open run with lost and new records

**Found by** an independent tester (a model).

**How it showed.** After a return to older disks, workers submitted further records to an open run. Every backup exited with 6, and the restore that the docs name exited with 4.

**Cause.** A restore refuses a run if each side has records that the other lacks, and nothing named another way.

**Fix.** The refusal prints the `runs submit` command that adds the saved archive, after which backups succeed. Merging in the restore was tried and rejected: the two sides can be different attempts of the same workers, so that is the operator's decision.

**Cost.** One further command.

**Test.** `test_refusal_of_a_diverged_open_run_names_the_command_that_merges_it` in `tests/backup/test_backup_restorer.py`.
