# A raised revision survived every recovery

**Found by** an independent tester (a model), who set one bit of an open run's `mod_revision` in etcd's file.

**How it showed.** `--recover-metadata` did not repair the entry, and the nodes did not start.

**Cause.** A recovery writes every entry again, but skips those with a revision after the store became stale, as another node's work.
The damaged entry looked like one, so the run's two keys kept different revisions.

**Fix.** An active run is always written again, and so is any entry above the store's revision. The second rule alone would not do: the
recovery's own commits can take the store past the damaged revision.

**Cost.** Nodes that begin a recovery together can each write an active run once.

**Test.** `test_keys_of_an_active_run_that_disagree_are_recovered` in `tests/replication/witness/test_metadata_damage.py`.
