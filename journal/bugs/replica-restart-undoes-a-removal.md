# The restart of a replica process undid an operator's removal

**Found by** an independent tester (a model), on real processes.

**How it showed.** An operator removed a paused node, which then continued as unready. Its replica process died, and the supervisor restarted it. The node was a member again, and received data.

**Cause.** Every new epoch of a removed node rejoined the cluster, also one that no operator had started.

**Fix.** A replica begins no epoch while the store has an operator's removal of the epoch that its own supervisor last ran. It logs that, and waits until the node is stopped.

**Not built.** Exiting. Kubernetes and systemd would start the node again, which does rejoin.

**Cost.** One read of the store when a supervisor restarts its replica.

**Test.** `test_removed_node_is_not_ready_until_it_restarts` in `tests/reconciliation/test_readiness.py`.
