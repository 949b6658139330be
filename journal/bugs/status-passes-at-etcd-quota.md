# `cluster status` passed while etcd was full

**Found by** an independent tester (a model).

**How it showed.** With etcd past its quota, no run could be created or sealed, and the status exited with 0.

**Cause.** The status only read from etcd.

**Fix.** It also sends a txn whose put is never applied. etcd refuses that past its quota.
That alone passed in one of two trials, because a defragmentation cleared the alarm for a few free pages. Now a probe of
512 KiB follows each one, and raises the alarm again if it does not fit.

**Cost.** One entry in etcd's log for each status. A write that is larger than the remaining space can still be the
first to fail.

**Test.** `tests/metadata/test_etcd_space.py`, and `test_status_fails_while_etcd_refuses_writes_for_its_quota` in
`tests/reconciliation/test_readiness.py`.
