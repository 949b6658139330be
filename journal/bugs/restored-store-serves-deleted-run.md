# A restored store served a deleted run

**Found by** the simulator. An independent tester (a model) showed it on real processes.

**How it showed.** A sealed run was deleted, pinned or relabelled, etcd was restored to before that, and the two nodes with the change were
down. The third served the result and the old description.

**Cause.** If the home group gave no majority within 0.5 s, a sealed run was served once any one node had accepted the store. That was
deliberate, to keep results readable with a majority down.

**Fix.** A majority of the home group must return its copies, and the store's value must include them. That vote writes nothing, so full
disks still serve. Results, descriptions, exports, comparisons and repeated seals share the path. Lists, backups and retention already needed
the majority. The simulator no longer excuses the case.

**Cost.** A sealed run answers 503 while a majority of its home group is down or cannot vote.

**Test.** `tests/replication/witness/test_confirmation.py`.
