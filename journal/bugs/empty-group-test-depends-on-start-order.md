# `test_group_of_empty_disks_yields_to_a_node_with_runs` hung now and then

**Found by** an independent tester (a model), on a loaded machine.

**Symptom.** The last wait for readiness did not end. The emptied node reported that run x may lack acknowledged records.

**Cause.** The test assumed that node-1 is the run's home, which holds only if node-0 joins first. Otherwise it could erase the run's only home and
only replica, and give that disk up. The recovery then rightly asked for `accept-loss`. With node-1 started first and the handoff ended, one of four trials
waited in vain at an earlier step, because node-1 had never stored the run.

**Fix.** The test waits for the first handoff, reads the run's home from the layout, and erases the other node. Its assertions are unchanged.
It passes with either node started first.
