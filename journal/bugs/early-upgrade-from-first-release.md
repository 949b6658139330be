# One node that was upgraded early from 0.1.0 kept the cluster from starting

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** One node was upgraded, and the other two, still on 0.1.0, deleted a run. After their upgrade the first node refused
the store, and a recovery needed `--allow-missing-nodes`.

**Cause.** 0.1.0 gives every value version 0. The upgraded node had stored the run, and took the same version at another revision for a restored store.

**Fix.** Values of version 0 are ordered by their revisions, and the later one must have the earlier one's facts. At the same revision they must still be equal.

**Cost.** None measured.

**Test.** `test_values_of_0_1_0_are_ordered_by_their_revisions` in `tests/metadata/test_history.py`.
