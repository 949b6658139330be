# An idle process kept old addresses in an etcd outage

**Found by** an independent tester (a model).

**How it showed.** After a rolling restart on ephemeral peer ports, an etcd outage stopped all submissions at a node
that had been idle. `Forkline-Urls` kept the address of a replaced host, or omitted a node that had started late.

**Cause.** A process read the nodes only when it dialed, and only from etcd. The header was built once for each
placement.

**Fix.** Every process follows its replica's directory with a long poll, and a replica announces its start to the others
(`rpc/node_updates.py`). The header is rebuilt when a node's URL changes.

**Cost.** One local call every 2 s for each process.

**Test.** `tests/rpc/test_stale_addresses.py`.
