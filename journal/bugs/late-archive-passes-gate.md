# A backup's archive of late records passed a gate as the run

**Found by** an independent tester (a model).

**How it showed.** A run at 0.3 failed `--at-least 0.6`. The archive of its late records, whose name looks like the other's, passed at 0.93, and so did a run that it was submitted to.

**Cause.** Only archives of sealed records were checked for what they lack.

**Fix.** An archive of late records counts as incomplete unless its run's other records are among the inputs.

**Cost.** Such an archive alone needs `--allow-incomplete`.

**Test.** `test_gate_and_submission_refuse_the_archive_of_late_records_alone` in `tests/backup/test_unreadable_runs.py`.
