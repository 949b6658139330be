# A roster moved away from its open run

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster grew to nine nodes. With one node of each group down, an open run acknowledged records, but its result and
seal got 503.

**Cause.** The roster's archive was rebalanced by its own hash, to three nodes that the run did not list. Every result reads the roster.

**Fix.** A roster has no placement of its own. It follows the replicas of its run's primary stream, adding copies before it drops any.

**Cost.** After an upgrade, each roster that had moved is copied once.

**Test.** `test_roster_stays_on_the_nodes_of_its_open_run` in `tests/reconciliation/test_redundancy_check.py`.
