# An edit after a forced recovery broke backups and restores

**Found by** an independent tester (a model). It was in no release.

**Symptom.** After `--allow-missing-nodes`, one pin or label edit made every backup omit that run. A restore from the bucket stored a value that no node could decode, and the new cluster took its store for damaged.

**Cause.** The versions that backups carry were limited to 62 bits. A forced recovery puts the Unix time in their high half, which takes 63.

**Fix.** The limit is what the metadata can store.

**Test.** `test_version_after_a_forced_recovery_is_decoded`.
