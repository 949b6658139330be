# A brief return of etcd stopped resumed replicas

**Found by** an independent tester (a model).

**How it showed.** Two replicas had resumed in an outage of etcd. It answered for a moment, and failed again before their successors had started. Open runs got 503 for the rest of the outage.

**Cause.** After one successful read, a resumed replica erased its image and exited. Its successor could then only wait for etcd.

**Fix.** The process leaves its image, marked with the store's answer. The successor loads its log, reads the store once, and resumes if that fails. For its peers, that is the same as a kill and a resumption.

**A failure during the start.** The successor erases the image before its ordinary start, because that start writes to the disk and may commit an epoch whose reply is lost. If etcd fails during those requests, the replica waits.
Resuming after such a commit was not built: the store's checkpoint would lack the later writes, and peers that read the new epoch would stop the process as superseded.
So the resumed replicas now restart in turn (`recovery/restart_turns.py`), and such a failure stops one of them. That also keeps a majority serving when etcd returns for good.

**Cost.** One read for such a start. If etcd hangs, the replica is down until that read times out. A resumed replica polls every peer about five times a second.
Seals and creations return only after a majority has restarted in turn. A resumed peer that has died delays the others by 10 s, and a start that takes longer than that overlaps the next.

**Test.** `test_replicas_resume_again_if_the_store_answers_only_until_they_exit` in `tests/replication/recovery/test_resumption.py`. `test_run_is_served_if_the_store_fails_again_during_the_next_start` shows the turns.

**Open.** If two resumed replicas each lose etcd during their own start, the second stops the runs (`tests/known_issues/test_interrupted_resumption.py`). Waiting without a limit for the first would fix that test, and break a simpler case:
while one node alone is cut off from etcd, the other resumed replica would never restart, and seals and creations would stop. It cannot tell the two cases apart before it has sent its own commit.
Keeping the image until that commit would shorten the window from a few requests to one, and not close it.
