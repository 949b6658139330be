# A harness run without samples files was ignored

**Found by** an independent tester (a model).

**How it showed.** One job for each task wrote into a directory, and one job left only its results file. The directory passed 0.75 with
0.856; whole, it has 0.677.

**Cause.** Absent tasks were searched only from the samples files of the same run.

**Fix.** Each results file among the arguments or below a directory is read. If it has no samples file, those of its tasks that no other run
has are a gap.

**Cost.** A directory is listed twice. A results file that is not valid JSON still counts as another program's.

**Test.** `test_harness_run_without_any_samples_file_is_partial_unless_it_was_repeated` in `tests/importers/checks/test_sample_counts.py`.
