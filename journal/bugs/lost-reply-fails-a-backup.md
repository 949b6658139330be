# A lost reply to a manifest's upload failed the backup

**Found by** a developer (a model), by reading.

**How it showed.** The backup exited with 4 and blamed another backup, although its manifest was stored.

**Cause.** obstore repeats the conditional request, and the repetition finds the object.

**Fix.** A manifest that exists with the same bytes counts as written.

**Cost.** One read after a conflict.

**Test.** `test_backup_succeeds_if_the_bucket_repeats_its_manifests_upload` in `tests/backup/test_manifest_order.py`.
