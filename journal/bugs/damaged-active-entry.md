# A damaged key or revision of an active run survived a recovery

**Found by** an independent tester (a model), on real processes. 0.3.0 has it too.

**How it showed.** With one flipped bit in the key `active/RUN`, the run's result, export and seal got 503, while the status passed. With one
flipped bit in the revision of `active/RUN` or `runs/RUN`, no node became ready. `--recover-metadata` repaired neither.

**Cause.** Checksums cover only values. A replica takes a stream that `active/` omits for retired. A witness takes two revisions of one
version for a read that overlapped a restore, and retries without end.

**Fix.** Every release writes both keys in one commit, so `Registry.verify_active_entry` requires equal revisions. A read-only transaction
confirms a mismatch, and the store is then marked as stale. The check runs when a witness finds differing revisions, when the log has batches of
an active run that the list omits, and for all active runs with `--recover-metadata`.

**Cost.** That start makes four more reads for each active run. An ordinary start does not notice the missing key of a run without records.

**Test.** `test_keys_of_an_active_run_that_disagree_are_recovered` in `tests/replication/witness/test_metadata_damage.py`.
