# Runs had fewer copies than the status said

**Found by** an independent tester (a model), on real processes.

**How it showed.** In each case `forkline cluster status` passed.

- A cluster that grew from one node to three kept one copy of its earlier runs, and lost 5 of 12 with one disk.
- A drain and undrain on five nodes left open runs on three replicas.
- 1.5 s after a removal, runs still counted on the removed node. The next disk replacement blocked 35 of 120.
- A restart made the nodes forget that a scrub had found every archive of a run damaged.

**Cause.** There was no definition of a complete set of replicas. Archives aimed at the count of their stream's creation, open
streams moved only off leaving nodes, and the status looked at neither. The marks of damaged archives were in memory only.

**Fix.** `Membership.lacks_replicas` is true for a stream on fewer nodes than the replication factor, or on a node that is no
member. Maintenance evacuates or closes such a stream, the archive manager copies it, and each replica reports it. A holder goes on
reporting until every new replica has the archive, since a new replica may not know of it yet. A replica's report counts only if it
has compared its runs under the membership that the status sees. The reports derive from the metadata, so a restart finds them again.
A replica also reports an open stream until it has compared it with a peer after a start, and while it lacks batches that it has missed.

A damaged archive gets an empty marker file. A marked file is checked again at each start and scrub: a restart used to be the remedy for
a mark that a transient read error had set, and a lasting mark alone would have removed it.

Two consequences needed their own guards. An evacuation waits for a whole group, so the automatic seal now comes first. A successor
stream with too few replicas is refused, or nodes with different settings would add streams without end.

**Cost.** A fifth node raises the default factor to 5, and now that copies every stored run. The status fails during a drain, and after
each change of the factor or the membership until the nodes have compared their runs.

**Unequal settings.** The manual requires one `--replication-factor` on all nodes, so no promise covers others. By the code, the status then
fails, since the nodes' membership keys differ. One node can add an archive's copy that another removes, but never below the count of the
stream's creation or the lower factor, and only after the remaining replicas have verified theirs. This was not run.

**Rejected.** Refusing a drain from five nodes to four. A cluster with default settings could then never shrink.

**Tests.** `tests/reconciliation/test_redundancy_check.py`.
