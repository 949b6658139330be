# A node's start took gigabytes of etcd's memory

**Found by** an independent tester (a model).

**How it showed.** With 160 MB of labels on open runs, etcd grew by 4 to 14 GiB at each start of a node.

**Cause.** The active runs were one range without a limit, which hedges repeated while it ran.

**Fix.** Pages of about 4 MiB. The list counts as of its lowest revision, and later changes have notifications.

**Cost.** One request to etcd for every 250 open runs.

**Test.** `test_active_runs_are_listed_in_pages` in `tests/service/test_quotas.py`.
