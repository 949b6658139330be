# A rolling restart made lists fail

**Found by** an independent tester (a model), in a check of [the verification before lists](witness-index-shortens-lists.md#before-the-verification).

**How it showed.** Three nodes, whose tables were padded to 3,000,000 rows, were restarted in turn under load, each after the previous one had passed `/readyz`.
Four of 43 lists got 503 after 10 s. Before that change, all 198 lists succeeded.

**Cause.** Lists waited for a node's verification of its table, and `/readyz` did not. So the next node stopped while the previous one did not count yet.

**Fix.** `has_metadata_copy`, on which `/readyz` and `cluster status` depend, is false until the verification has ended.

**Cost.** With that table, a node was ready after about 36 s on a busy machine, not 6 s. It serves everything but lists meanwhile. After a restart of all nodes,
a load balancer that follows `/readyz` sends no request until then.

**Test.** `test_node_is_ready_only_after_its_verification` in `tests/simulator/test_unverified_tables.py`.
