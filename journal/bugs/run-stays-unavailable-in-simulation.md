# A deletion needed `accept-loss` after two replacements in turn

**Found by** the simulator: seed 48001136 at 1254d51 ended with "no progress: a request for run0 ends with unavailable".
Two other seeds that stalled have [another cause](archive-waits-for-more-space-than-exists.md).

**How it showed.** A deletion of an open run got 503 while one node was being replaced and another was cut off. The cluster healed and its status passed.
After the replacement of a second disk, every request for the run asked for `accept-loss`. Nothing was lost.

**Cause.** A replaced disk does not recover a deleted run, and only a client, or a node that held batches of the run, confirmed its tombstone.
So the first replacement counted as damage for as long as nobody asked for the run, and the second made it a damaged majority.

**Fix.** A replica with a damaged copy treats the unconfirmed tombstone as pending work, and confirms it as soon as its peers answer.

**Rejected.** Counting such streams in the simulator's damage budget would have excused the refusal. Counting them as recovering runs would fail
`/readyz` on the nodes through which the operator has to accept a real loss.

**Cost.** Such a replica repeats the confirmation at each poll until it succeeds.

**Test.** `test_replaced_replica_completes_a_deletion_before_the_next_disk_is_lost` in `tests/service/test_deletions.py`.

**Checked** by an independent tester (a model) on real processes under load, with 120 interrupted deletions, a replaced minority or majority, old processes and a restored etcd. All ended in 410, and none while an old process acknowledged records.
The status does not wait for these confirmations, so it can pass shortly before they end.
