# An idle ingress process admitted a run in the last 5% of etcd's quota

**Found by** an independent tester (a model).

**How it showed.** 15 s after the threshold was passed, each of three nodes created one more run.

**Cause.** A creation used the usage that the process's previous creation had measured, however long ago.

**Fix.** If that measurement is over 2 s old, the creation waits for the next one, until 0.5 s after its start.

**Cost.** One request for etcd's `/metrics` before a process's first creation after such a pause.

**Test.** `test_process_that_has_not_measured_the_usage_recently_admits_no_run` in `tests/metadata/test_etcd_space.py`.
