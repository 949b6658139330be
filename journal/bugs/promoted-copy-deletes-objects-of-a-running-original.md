# A wrongly promoted copy deleted the only archives of its running original

**Found by** a developer (a model), by reading.

**How it showed.** A cluster on copies of the directories was promoted on the original's prefix. Its deletions removed objects that the original had evicted.

**Cause.** The original noticed the takeover, and only stopped writing.

**Fix.** A node that its own metadata store's claim names, but the bucket's claim no longer does, belongs to a former owner. It writes a hold, as a restored
cluster does. A copy's store names the original's directories, so a copy that was never promoted holds nothing. A process deletes no archive for 10 s after
it first sees a takeover, which leaves the former owner several probes.

**Rejected.** Refusing the promotion while the original runs: a migration promotes first and stops the original afterwards.

**Cost.** Deletions of objects wait 10 s after a promotion, and after each start in a cluster that was ever promoted. If the original ran at the promotion,
they wait until a day after it has stopped, or until an operator deletes the hold.

**No fix is possible** for an original that is stopped at the promotion. The copy and the bucket are then the same bytes as after a right promotion, which must
delete. The same holds for a reboot of all nodes: their disks and the bucket equal those of copied block devices beside a stopped original, which must write nothing.
A machine's DMI UUID would differ in most copies, but not in a snapshot that is mounted on the original's machine, and only root can read it.

**Test.** `tests/archives/tier/test_object_holds.py`.

**Later.** An independent tester (a model) found that an original whose etcd was down wrote no hold, because each probe reads etcd first. After 4 s without etcd, a node now compares the bucket's claim with the last
one that it has read from etcd. Only a takeover counts, since a renewal omits a removed node too.
