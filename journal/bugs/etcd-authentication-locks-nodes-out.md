# Enabling etcd's authentication locked every node out, and a restore hung them

**Found by** an independent tester (a model), on real processes.

**How it showed.** After the documented `auth enable` on an etcd with client certificates, every creation and seal got 503, with no end. After a restore of an etcd with authentication, all requests timed
out, and the recovery never finished. `/readyz` passed throughout.

**Cause.** A token was dropped only after certain error texts. Without an `Accept` header, etcd takes the name in its gateway's certificate for the user, and answers "permission denied", which was not
among them. A restored member holds a request until its Raft index reaches that of the token, and says nothing. Readiness took both for an outage.

**Fix.** Requests have the header. A token is dropped after any failure of a member, and after a request that was cancelled after 1 s or more. Concurrent requests still share one login. Hedges that are
overtaken sooner keep their token: a slow etcd would otherwise get a bcrypt check for each hedge. So do rejections of the request itself, such as the quota's.

After a failed request, a process asks the members' `/health`, which needs no login. If a request fails between two healthy replies that are 3 s apart, with no success meanwhile, etcd is refusing
the process, and `/readyz` and the status say so. One healthy reply would not do, because it also follows the last failure of an outage. The replica polls all the time, so a single probe sees the state.

**Cost.** One login for each process and member after a failure, and at most one `/health` a second while requests fail.

**Test.** The last two tests of `tests/metadata/test_authentication.py`, and `tests/metadata/test_member_health.py`.
