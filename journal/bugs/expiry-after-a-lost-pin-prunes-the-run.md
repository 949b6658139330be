# A backup accepted the expiry of a run whose pin was lost

**Found by** an independent tester (a model).

**How it showed.** The disks returned to a copy from before a pin. Retention deleted the run, the next backup exited with 0, and pruning removed the only copy.

**Cause.** A backup took every deletion as confirmed, although retention relies on the absence of a pin.

**Fix.** If a run that was pinned at the previous backup is deleted, the backup reads its versions. An expiry counts only if `pin_version` shows an unpin since.

**Cost.** One request for each such run. The cluster cannot take the run's ID again, so its further backups need a new location.

**Test.** `test_expiry_of_a_pinned_run_counts_only_after_an_unpin` in `tests/backup/test_manifest_order.py`.
