# A removed node and one member served a deleted run

**Found by** an independent tester (a model), on six real nodes.

**How it showed.** Two of a run's three nodes were cut off, and one of them was removed. A deletion then got 204, while both went on acknowledging records.

**Cause.** A tombstone's confirmation counted a removed node as one that refuses the stream. But a removal only checks that the node does not answer.

**Fix.** A removed node counts for nothing. If a majority is removed, all remaining replicas must answer.

**Cost.** With one of three nodes removed and another down, deleting their open run gets 503 until that one starts or is removed too. Removed nodes that are a majority by
themselves are given up, like the old processes after `accept-loss`.

**Test.** `test_deletion_waits_for_a_member_that_reaches_only_a_removed_node` in `tests/service/test_deletions.py`.
