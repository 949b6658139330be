# The deployment guide's etcd user could not compact

**Found by** an independent tester (a model).

**How it showed.** By etcd's source, 3.4.42, 3.5.28 and 3.6.9 let only the role `root` compact. The history would have
filled the quota, with only an info line in the log.

**Cause.** The guide confined the user to the key prefix.

**Fix.** The guide grants `root`, which defragmentation needed already; the etcd is Forkline's own. The etcd unit also
compacts by itself, so a confined user is safe with it. A denied compaction is a warning with both remedies, and the
status reports the quota.

**Cost.** The nodes' user can administer their etcd.

**Test.** Two tests against a mock member in `tests/metadata/test_etcd_members.py`.
