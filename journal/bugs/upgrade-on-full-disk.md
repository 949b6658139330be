# An upgrade on a full disk restarted the replica without end

**Found by** an independent tester (a model).

**How it showed.** Every replica exited at its start, where 0.3.0 served reads.

**Cause.** Leaving WAL mode merges the WAL, which needs space.

**Fix.** The table keeps its WAL until a write finds the space.

**Cost.** Until then, [damage to the last transaction](damaged-wal-at-upgrade.md) is not seen in the WAL itself.

**Test.** `tests/storage/test_wal_on_full_disk.py`.

**Wrong guess.** The first version still compared the digest with the file's header, which lags behind a WAL.

**Open.** Another tester found two more outages. Both end without a restart once the disk has space:
`tests/known_issues/test_upgrade_on_full_disk.py`.

- From 0.2.0, the replica still exits at every start, because `WitnessStore.load` must store the listing index. Without it, lists would omit runs.
- From 0.3.0, reads can get 507. Each run is stored again with a checksum, and no witness has space for the new value.

**In 0.5.0,** the upgrade [refuses such a directory](../upgrade-preconditions.md). `tests/migrations/` has the tests.
