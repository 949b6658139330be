# A gate passed a node's archive of a run that it refuses

**Found by** an independent tester (a model).

**Symptom.** A run with late records, or with an `incomplete_import` label from after its seal, made `check` exit with 4. The file in a
node's `archives/` directory passed. The archive of a run's late records was also pooled without the run's options.

**Cause.** A node writes its archive once, at the seal. [The earlier fix](backup-archive-hides-gaps.md) covered only backups. Options were
read only from archives of sealed records.

**Fix.** A backup sets `shows_later_gaps` in the description. Gates, `compare` and `runs submit` take any other archive as incomplete; `pool`
decides nothing, and does not. Archives of late records declare their options.

**Cost.** Those commands need `--allow-incomplete` for a node's archive, and for one that an earlier release put in a backup directory. A backup
does not write that again, because the cluster may no longer have the records.

**Tests.** `test_archive_of_a_node_has_the_edited_gap_label_and_passes_no_gate` and `test_archive_of_late_records_has_the_options_of_its_run`.
