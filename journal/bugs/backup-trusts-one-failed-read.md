# One failed read turned off a backup's comparison

**Found by** an independent tester (a model).

**How it showed.** The cluster had lost a run and a pin, and the bucket answered one read of the previous manifest with 404. That backup and
all later ones exited with 0.

**Cause.** The comparison skipped a manifest or an archive after any failed read. Pruning likewise took one wrong checksum for a damaged
manifest.

**Fix.** Each such read is repeated. A manifest that stays absent or unreadable fails the backup before it writes its own. After two equally
damaged reads, the backup is written and exits with 6, and pruning names the manifest that it removes.

**Cost.** The first backup after a damaged manifest exits with 6. An unreadable manifest stops backups until it is moved away.

**Test.** `test_failed_read_hides_no_loss_from_a_backup` and its neighbours in `tests/backup/test_manifest_order.py`.
