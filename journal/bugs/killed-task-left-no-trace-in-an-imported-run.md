# A killed live task left no trace in a run of imported logs

**Found by** an independent tester (a model).

**How it showed.** A task reported to a run whose first log had content IDs, and was killed before its first score. The run passed on the other task alone. A task that failed that early left a null that its retry never replaced.

**Cause.** A task's mark is a null for a test that the run has. With content IDs the reporter knew no test until a sample ended.

**Fix.** The reporter reads the run's first Inspect AI record, and sends the mark at the task's start as a null with a high retry for one of that record's attempts. A submit token cannot read a record, so it reports by name, as in 0.5.0.

**Rejected.** A record without a real test: empty scores are invalid, and a null of any metric counts as a missing score. A label: an export does not hold it.

**Cost.** One read of up to 1,000 records for each process. With a submit token, a task that the run already has by content counts twice in the result, and gates refuse the run.

**Test.** `test_task_without_a_score_marks_an_imported_run_until_it_has_its_log`.
