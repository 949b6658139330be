# Open runs refused records in an etcd outage

**Found by** an independent tester (a model).

**How it showed.** With etcd down or emptied, submissions got 503: during a drain, after a label edit, for requests over
2 MiB, and at nodes that had not seen the run. Sealed results failed during a handoff and just after a restart.

**Cause.** The recall needed equal copies under the node's own layout, and then had the replicas confirm the value,
which needs the store. The score policy, empty submissions and runs at their quota did not use the recall. A restarted
replica refused it until its first poll.

**Fix.** The recall writes nothing (`witness/run_recall.py`). It follows the latest layout that a reply names, and takes
the newest copy of the home group and the routed streams' replicas, if that includes the others. A node that a handoff
has yet to fill counts without a copy. A value whose copies differ only routes records: a read could show a closed part
that a restored store then takes back. `Submissions.find_run` is the one lookup of every submission.

**Rejected.** Taking the oldest copy, which is confirmed: a replica with a later one refuses the appends for its fence.

**Cost.** None.

**Test.** `tests/service/test_etcd_outages.py`.

**Reads.** A review of the manual (a model) found that a read of an open run still got 503 at an ingress that had not seen the run, unless a submission came first.
A read now uses the same recall, if all copies are equal. It first waits 0.5 s for the store. The test is `test_unseen_open_run_is_read_at_every_node`.
