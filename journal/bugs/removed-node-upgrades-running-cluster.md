# A removed node could upgrade the store of a running cluster of the earlier release

**Found by** an independent tester (a model), in the code that keeps earlier releases out of the store. It was reproduced only in a unit test.

**Cause.** Any directory with the cluster's identity upgraded the store. A removed node that rejoined with the new release so stopped the
members irreversibly, which the rule for empty directories exists to prevent.

**Fix.** That rule covers removed nodes too. **Cost:** during an upgrade, such a node waits until a member has started.

**Test.** `test_removed_node_leaves_the_earlier_cluster_running`.
