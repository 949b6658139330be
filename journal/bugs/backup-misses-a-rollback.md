# A backup after a return to older disks succeeded, and pruning removed the lost records

**Found by** an independent tester (a model).

**How it showed.** etcd and the disks went back to a copy. Only submissions lay between that copy and the last backup. The next backup exited with 0, and `prune-backups --keep 1` removed the only copy of 95 of 100 records.

**Cause.** An incremental backup trusted its cursor and compared nothing, but records arrive without a commit. Even a full backup compared neither pins, labels nor rosters, and took any cluster's deletion for the run's.

**Fix.** Every backup compares the entries that it writes with the earlier ones. An entry now has its cluster's ID and the versions of its pin, labels and accepted losses, so a removal counts only if this cluster has confirmed it since. A copy that is not promoted may remove nothing. Pruning no longer trusts the manifests: it reads the kept archive before it removes a superseded one, and otherwise leaves the old manifest, reduced to those runs. That also protects the chains that 0.5.0 wrote.

**Rejected.** A mark after the last read shows a rollback, but not what was lost, and marks expire. Excusing every difference of a run that ever had an edit misses an edit that was lost after an earlier one. Refusing to prune after an accepted loss would stop all pruning until the run is deleted.

**Limit.** If a cluster that was put back then edits a run's labels more often than the lost state did, the lost labels count as edited.

**Cost.** Manifest format 5. One more request for each saved run, and a read of both archives wherever a run's records have changed, in the backup and in the pruning. While a reduced manifest stays, a location with over 256 MiB of manifests gets full backups.

**Test.** `tests/backup/test_manifest_order.py`.
