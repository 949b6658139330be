# Any restore could finish another's run

**Found by** an independent tester (a model).

**Symptoms.** All needed the restores of two manifests.

- The restore of a later manifest finished a killed one, and exited with 0 without its pin and labels. Retention deleted the run.
- The restore of an earlier manifest let a run serve while a paused later one filled it. A client sealed 4,023 of 12,000 records.
- After a kill and one more record, the newest manifest was refused for good, or deleted the run with that record.

**Cause.** `is_restoring` did not say whose restore it was. The command inferred that from the records, in several special cases.

**Fix.** A restore becomes the run's `restore_owner` before it sends a record, and only the owner can finish. The last step fails unless
the run then has the manifest's labels and pin. A later state of the run can take it over, and an earlier one cannot. If the run has
served clients, the command first finishes the owner's restore from its manifest, so a killed restore ends as an uninterrupted one would.

**Rejected.** Refusing the batches of a former owner: an ingress routes by a cached run, so that only shortens the window. No check is
needed, because a later state contains every record of an earlier one.

A run whose roster an operator had given up was restored without its `roster_digest`, and so refused its original creation. It now keeps
the digest, and that creation stores the roster again.

**Cost.** One more metadata commit for each restored sealed run.

**Tests.** `tests/backup/test_backup_restorer.py` and `tests/backup/test_unreadable_runs.py`.
