# A restored cluster sometimes copied objects during the restore

**Found by** repeated runs of `test_new_cluster_restores_from_the_bucket_and_takes_its_own_objects`, before the release.

**How it showed.** A node copied the object of a restored run within a second, instead of after 10 s. No data was lost.

**Cause.** Only the report of the first restored run started the delay. If the periodic pass found that run in the index earlier, the report no longer counted as the first.

**Fix.** Every pass that finds no restored run restarts the delay. It has no cost.

**Test.** `test_pass_that_precedes_the_report_of_a_restored_run_copies_nothing` in `tests/archives/tier/test_foreign_objects.py`.
