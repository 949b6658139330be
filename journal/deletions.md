# What deletes an object, a segment or a backup's file

## Problem

Six bugs deleted the only copy of acknowledged data, each because a deletion assumed that another copy existed. The rule is now: delete nothing until a copy that stays is shown to contain it, or its
run's deletion is confirmed in this cluster and location. This is the review of every caller of `delete_object`, of `BackupStore.remove_file`, and of every write that replaces a file there.

| Where | What | Why it loses nothing |
|---|---|---|
| `ObjectReconciler._delete_objects` | A deleted run's objects | The tombstone is confirmed, the marker and the claim were read after it, and no restored cluster has a hold. Only the cluster's own directory is listed |
| `ArchiveCache.evict_archive` | A node's file | The object was just read back intact, and the node may write to this location |
| `SegmentPruner._prune_segment` | A segment of an earlier pass | The cluster's confirmed value has all of each run's, or a new segment with the others was read back. Or two reads gave the same damaged bytes |
| `MetadataBackup._write_changes` | The last segment of changes | This process wrote it, and its successor has all its runs and was read back |
| `write_segment` | A segment that failed its read-back | The position has not advanced over it |
| `ObjectHolds` | The node's own hold, or an expired one | The node has no run left to copy, or has not renewed it for a day |
| `SummaryKeeper` | A damaged summary, or one of a deleted run | A cache |
| `ObjectOwnership._publish_claim` | Replaces the claim | It holds no data, and the location has the current marker |
| `prune_backups` | Archives and manifests | A kept entry has the result, the roster and, in an archive that was just verified, the records; or it is that run's deletion. The new base manifest was read back |
| `prune_backups` | A damaged manifest | It restores nothing, and its archives stay |
| `write_backup` | Its own manifest, after an overlap | No later manifest has it as its parent, and the command fails |
| `write_backup` | Replaces an archive | Atomically, by one with the same digest |
| `DirectoryStore.lock` | Temporary files | No manifest names them |

## What remains

- A cluster that was put back can create a run under the ID of a lost one. Deleting it deletes the objects of both, because they share a directory.
- A bucket has no lock. A pruning can remove a roster's archive that an overlapping backup has just reused. The manifest has the roster too, and the restore then takes that.
- If the reply to a manifest's conditional write is lost, the retry finds the manifest and the backup exits with 4. The manifest is whole.
