# A label edit from a returning disk made later backups fail

**Found by** an independent tester (a model).

**How it showed.** A recovery with `--allow-missing-nodes` went on without the disks that had a label edit, and those returned. After a further edit, every backup to the earlier location exited with 6 and omitted the run.

**Cause.** `merge_returning_copy` took the disk's labels, but kept the store's request log. A backup accepts a changed label only if that log has the last edit of its manifest.

**Fix.** The merge also takes the disk's label log, if that continues the store's. That includes equal label versions, because an edit without effect is logged too; a second tester found that case. This has no cost.

**Limit.** If the store has logged a refused label edit since the recovery, the two logs fork, and the store's stays. The other disks would take a forked log for a restore of the store.

**Test.** `test_label_edit_of_a_returning_disk_keeps_its_entry_in_the_request_log` in `tests/replication/recovery/test_returning_disks.py`, and
`test_returning_label_log_replaces_only_one_that_it_continues` in `tests/metadata/test_model.py`.
