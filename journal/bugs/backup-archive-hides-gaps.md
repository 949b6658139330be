# A gate passed the archive of a run that it refuses

**Found by** an independent tester (a model).

**Symptom.** A run with late records, or with an `incomplete_import` label from after its creation, made `check` exit with 4. Its
archive in a backup passed.

**Cause.** The archive's description had the labels of the creation, and nothing on late records.

**Fix.** The description has the current labels, or only `incomplete_import` if the run has that label or late records. The format is
unchanged, so earlier releases refuse the archive too. A backup writes a shared archive again if that label differs. It also compares the
export of an open run with the run's count, which the same tester had suspected from the code. An ordinary export had the same
mistake for the late records of a run with expected workers, and is now marked too.

Another tester (a model) saw a backup retry an unreadable roster for the 300 s of a reduce. It now gives a run up once nodes have
answered 503 for `--timeout`.

**Cost.** One more export of a run that gains its first late record. Its archive needs `--allow-incomplete`. An outage of a run that
outlasts `--timeout` fails that run's backup.

**Tests.** `tests/backup/test_unreadable_runs.py` and `tests/client/test_deadlines.py`.
