# A cached drain outlived the restore that lost it

**Found by** the simulator, with the fault `replace_store_without_majority`.

**How it showed.** After a restore of the store, `cluster status` never passed again. One node's processes saw a peer as draining in epoch 1, and all
others saw it as a member in epoch 2.

**Cause.** They had read a drain that no disk had stored yet, so no node had a reason to refuse the restored store. Their cache accepted only entries
that included the cached one, and so ignored every later start of that peer.

**Fix.** The cache adopts the store's entry unless that has an earlier epoch. A process that starts on a stale store believes its membership
anyway, so nothing relied on the cached one.

**Cost.** None.

**Test.** `tests/metadata/test_directory.py`.
