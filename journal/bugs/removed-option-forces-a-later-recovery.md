# A removed `--allow-missing-nodes` gave up disks in a later recovery

**Found by** an independent tester (a model), on real processes.

**How it showed.** The manual says to remove the options of a recovery without a restart. After a second loss of etcd, a restart of that node's replica process began a recovery, and gave up two unmounted
disks of three. A sealed run then got 404.

**Cause.** The supervisor gives every later child the settings of its own start.

**Fix.** A replica drops both options if its supervisor has begun an epoch, which it does only on a store that is in order. The supervisor's memory already records that epoch. The restarts within
one recovery precede it, and keep the options. The other permission of a start, `--allow-unclean-upgrade`, is read once, by the supervisor.

**Cost.** An option that is left on no longer recovers a second loss without a restart of the node.

**Test.** `test_options_of_a_recovery_do_not_apply_to_a_later_one` in `tests/replication/witness/test_forced_recovery.py`.
