# The status awaited a removed node until the nodes restarted

**Found by** the simulator: seed 120005359 at 9973fe29.

**How it showed.** A node started on a restored etcd, the newer etcd was put back, and that node was removed. `cluster status` kept failing for it.

**Cause.** A process had cached epoch 3 of the node, from the store that was put aside. Its cache ignored every entry with an earlier epoch, and so the removal in epoch 1.

**Fix.** Such an entry still supplies the membership if its `membership_version` is higher. The epoch and the addresses stay, because the store may be the older one. With this change alone, the seed passes at 9973fe29.

**Not built.** Adopting any membership from the store. A store that is restored to before a node's rejoin would then show that running node as removed.

**Cost.** None.

**Limit.** If the abandoned store also saw as many changes of that node's membership, the nodes still need a restart.

**Test.** `test_epoch_of_an_abandoned_store_hides_no_later_removal` in `tests/metadata/test_directory.py`.
