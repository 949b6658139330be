# A removed `--allow-missing-nodes` gave up disks in a later recovery

**Found by** an independent tester (a model), on real processes.

**How it showed.** The manual says to remove the options of a recovery without a restart. After a second loss of etcd, a restart of that node's replica process began a recovery, and gave up two unmounted
disks of three. A sealed run then got 404.

**Cause.** The supervisor gives every later child the settings of its own start.

**Fix.** A replica drops both options once a replica under its supervisor has loaded the metadata and served. The restarts within one recovery precede that, and keep the options.
The first attempt ended them when an epoch began. An existing test showed that a store can still be replaced between that and the first load, and the node then exited instead of recovering it.
The other permission of a start, `--allow-unclean-upgrade`, is read once, by the supervisor.

**Cost.** An option that is left on no longer recovers a second loss without a restart of the node.

**Test.** `test_options_of_a_recovery_do_not_apply_to_a_later_one` in `tests/replication/witness/test_forced_recovery.py`.
