# A refused label edit undid a confirmed one

**Found by** a developer (a model), while reading how a recovery orders copies; then scripted in the simulator.

**How it showed.** A label edit was confirmed, and etcd was restored to before it while its two witnesses were down. An edit of another label got
503, but reached etcd and the third disk. After a recovery with all three disks, the run had the refused label and lacked the confirmed one.

**Cause.** The recovery took the labels with the highest `label_version`, which counts edits within one history only.

**Fix.** A value includes another only if its log of label requests continues the other's. Of two that have forked, the recovery takes the one
that a majority may have stored, and waits for missing nodes if both may have been.

The log has the last 64 requests, and at first more refused edits than that hid the fork. Now no commit builds on a value whose log has a multiple of
32 requests, until a majority of the home group has compared it with its copies. So a forked log stops growing before the fork leaves it.

**Cost.** If the deciding disk is lost, such a fork needs `--allow-missing-nodes`. A change that follows every 32nd label request
takes one more round trip to the home group.

**Test.** `test_refused_label_edits_on_a_restored_store_undo_no_confirmed_one` in `tests/replication/witness/test_confirmation.py`.
