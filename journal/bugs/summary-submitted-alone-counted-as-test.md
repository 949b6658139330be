# A summary file that was submitted alone counted as a test

**Found by** an independent tester (a model).

**Symptom.** A `summary.json` with an accuracy of 40 raised a run's estimate far above the 0.4 of its table. The two files in one command are refused.

**Cause.** The check compared a small table only with the other files of its command.

**Fix.** The record of a small graded table that had no larger table beside it says so. Gates refuse a run in which such a score is the sum or the mean
of the other tables' scores, by the rule for rows. A file that is named after its test is exempt up to a score of 1, and so are runs with more
than eight such workers, among which a match would occur by chance.

**Cost.** A gate on such a run reads all scores once more, and an export or a gate on record files does so for any imported table. A test that has the mean by chance needs `--no-summary-rows`. The summary of only
one of several shards is not found.

**Test.** `test_summary_that_is_submitted_alone_is_refused` in `tests/importers/checks/test_submitted_tables.py`.
