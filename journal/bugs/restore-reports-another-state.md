# A restore exited with 0 for a cluster in another state

**Found by** an independent tester (a model).

**Symptoms.** A later manifest over an earlier one applied no deletion, label or unpin, and said "Restored". So did a restore of a
sealed run whose archives the cluster had lost. A run whose labels had been edited refused its original `PUT` afterwards.

**Cause.** For a run that existed, `_restore_run` skipped steps and returned the manifest's state unchecked. The manifest lacked the
labels of the creation.

**Fix.** The restore compares the run's description, record IDs and result with the manifest. It adds what only grows: records, the
seal and late records. Any other difference refuses that run by name, and the others continue. `RunInfo.initial_labels` has the labels of
the creation.

**Rejected.** Applying a pin, labels or a deletion if the cluster equals an earlier manifest of the directory. An operator who pins the
run again on the target produces the same state, and the restore would unpin it for retention to delete.

**Cost.** A standby that is fed by repeated restores gets exit code 4 until its operator repeats the source's deletions, pins and label edits.

**Tests.** In `tests/backup/test_backup_restorer.py`: `test_restore_adds_records_and_seals_and_refuses_every_other_difference`,
`test_run_whose_archive_is_lost_does_not_count_as_restored` and `test_creation_can_be_repeated_after_a_label_edit_and_a_restore`.
