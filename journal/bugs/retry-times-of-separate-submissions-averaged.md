# A retry was averaged with its first execution if their tables were submitted separately

**Found by** a review of the journal by an independent tester (a model).

**Symptom.** With times in `--retry-column`, first executions at 0 and retries at 1 sealed to 0.5. In one command they give 0.

**Cause.** A time becomes the number of earlier executions in its command, so both were retry 0. Gates refused that only for tables without
worker IDs.

**Fix.** Such records state the earliest time of their command. If two commands score one test, trial and retry differently, `runs submit`
refuses the second, and gates refuse a run that got both.

**Not chosen.** The time as the retry would make a record of each row. A retry that starts at the command's earliest time would choose the wrong
execution when two workers' times interleave.

**Cost.** The tables must be submitted in one command, or number their retries. A submit token cannot check, so the seal of its run still has the
average.

**Test.** `tests/importers/checks/test_submitted_tables.py`, and `test_retry_times_of_another_submission_are_refused` in
`tests/cli/sources/test_import_routes.py`.
