# A brief return of etcd stopped resumed replicas

**Found by** an independent tester (a model).

**How it showed.** Two replicas had resumed in an outage of etcd. It answered for a moment, and failed again before their successors had started. Open runs got 503 for the rest of the outage.

**Cause.** After one successful read, a resumed replica erased its image and exited. Its successor could then only wait for etcd.

**Fix.** The process leaves its image, marked with the store's answer. The successor loads its log, reads the store once, and resumes if that fails. For its peers, that is the same as a kill and a resumption.

**What is left.** The successor erases the image before its ordinary start, because that start writes to the disk and may commit an epoch whose reply is lost. If etcd fails during those requests, the replica waits.

**Cost.** One read for such a start. If etcd hangs, the replica is down until that read times out.

**Test.** `test_replicas_resume_again_if_the_store_answers_only_until_they_exit` in `tests/replication/recovery/test_resumption.py`. `tests/known_issues/test_interrupted_resumption.py` shows what is left.
