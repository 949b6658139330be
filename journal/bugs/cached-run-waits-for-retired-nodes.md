# A cached run waited for nodes that it had left

**Found by** an independent tester (a model).

**How it showed.** After two of an idle run's nodes were drained and stopped, each ingress process answered 503 after 10
s. In an etcd outage it never recovered.

**Cause.** The ingress read the run again only after the deadline, and only from etcd. Refused connections never ended
the wait early.

**Fix.** A majority that refuses connections for 2 s fails the append. Its submissions then wait up to 0.5 s for the
run's current value, from etcd or the home group, and are routed again if the run has left the stream.

**Rejected.** Forgetting runs when a node is removed, which misses nodes that are stopped and not yet removed. Rerouting
at the first fenced reply, which needs one old node to remain.

**Cost.** The first such submission of a process takes about 2 s. On a node that is cut off, the first 503 of each run
takes up to 0.5 s longer.

**Test.** `test_idle_run_accepts_records_after_two_of_its_nodes_were_retired` in
`tests/rpc/test_stale_addresses.py`.
