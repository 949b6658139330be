# A starting node advised `--recover-metadata`

**Found by** the fault test, whose three nodes failed to recover from an emptied etcd in two of five runs of the suite.

**Symptom.** The recovery had ended after 4 s. The test restarts each node whose `/readyz` names the option, as the manual says, and so restarted one node every 2 s until its timeout.

**Cause.** Until a node has verified its metadata, `/readyz` also gave the advice for a cluster that is still forming. The test's first probe after each start fell into that time.

**Fix.** It gives that advice only if the store has no layout. The fault test is unchanged.

**Test.** `tests/reconciliation/test_readiness.py`.
