# A node judged other nodes' disks by its own reserve

**Found by** an independent tester (a model).

**How it showed.** With unequal reserves, the status passed for a node that refused records, and new runs were placed on
it.

**Cause.** The status, the placer and the mover compared a peer's free bytes with their own setting.

**Fix.** Each replica reports `is_storage_full`.

**Cost.** None.

**Test.** `test_status_judges_each_node_by_its_own_reserve` in `tests/reconciliation/test_readiness.py`.
