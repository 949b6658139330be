# A single node could not grow to three if each start waited for `/readyz`

**Found by** an independent tester (a model), on real processes. It was a regression from [the new readiness check](ready-without-redundancy.md).

**How it showed.** A single node restarted with replication factor 3. It, and then the second node, stayed unready until the third had started. Submissions got 200 meanwhile.

**Cause.** With fewer members than the factor, the first node's open runs and home group could not gain replicas, so its deficit did not end.

| Option | Outcome |
|---|---|
| Treat too few members as an awaited start | Not built. Both of two members would be ready while only the first has the records, which is the state in which a wipe lost data |
| Let only the newest node pass | Not built. An orchestrator that waits for the new node and then wipes the old one loses the same records |
| Move the runs to the members that exist | Chosen |

**Fix.** A cluster's only member is ready, because there is no other node to wipe. While there are too few members, each open stream and home group of fewer than three nodes moves to all of them.
A group of all members is no deficit. So the second node is ready once it has a copy of everything, as with a replication factor of 2.

**Cost.** An open run moves twice, and has one more stream. Until the third node has joined, it needs both nodes, where it needed only the first.

**Tests.** `test_cluster_grows_if_each_start_awaits_readiness` and `test_second_of_three_nodes_is_ready_only_once_no_group_has_one_node` in `tests/reconciliation/test_deficits.py`.
The simulator's check now holds a cluster with fewer members than its factor to the guarantee of their number.
