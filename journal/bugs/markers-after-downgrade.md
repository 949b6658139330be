# Markers that outlast a downgrade make a current disk count as damaged

**Found by** an independent tester (a model), by reading the code.

**How it showed.** In a unit test: files of 0.3.0 are restored beside `markers/`, 0.3.0 runs and loses power, and 0.4.0 starts. On real processes, a second upgrade
after SIGTERM, or after SIGKILL on the same kernel, serves all records.

**Cause.** The marker is ahead of the checkpoint, which proves a restore, but not whether 0.3.0 has run since.

**Open.** Ignoring markers beside a checkpoint of 0.3.0 would also pass a backup from before the upgrade, which loses records silently. Delete `markers/` at the downgrade.

**Test.** `tests/known_issues/test_markers_after_downgrade.py`.

**Review.** An independent reviewer (a model) found that this rejects one rule, and does not show that no fix exists. A marker that records its time could be compared with the start of the 0.3.0 process; that rests on clocks.
The bug is a false refusal, and loses no record.

**Attempt with times.** A checkpoint of 0.3.0 has only ticks since its boot, so the only time to compare is its file's mtime. A prototype ignored markers that were older than that file, which ended the false refusal.
But it also passed 3 of 5 restores of a backup from before the upgrade, each of which lost 20 commits: `cp`, `cp -r` and `tar xm`, which set the mtime. The present rule detects all 5, so it stays.

**In 0.5.0,** the upgrade [refuses such a directory](../upgrade-preconditions.md). `tests/migrations/` has the tests.
