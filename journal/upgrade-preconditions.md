# Which directories may be upgraded

## Problem

0.4.0 opened any directory of an earlier release, and four cases stayed wrong: [a damaged last transaction in the WAL](bugs/damaged-wal-at-upgrade.md),
a copy of a running node, [markers after a downgrade](bugs/markers-after-downgrade.md), and [a full disk](bugs/upgrade-on-full-disk.md).
The protocol had a fourth level of trust, and the table a second journal mode, only for those starts.

## Options

| Option | Outcome |
|---|---|
| Detect more | Tried before, in the entries above. A damaged last transaction has the bytes of a torn one |
| Require a clean stop of every release | Rejected. 0.4.0 records each write before its reply, so it would refuse for nothing. 0.1.0 has no WAL, and records its clean stop only in etcd |
| Require it of 0.2.0 and 0.3.0, without exception | Rejected. One upgraded node writes values that they cannot read, so the crashed nodes could never be opened |
| **That, with `--allow-unclean-upgrade`** | Chosen. The option keeps the check of the WAL, and treats the disk as after a power loss |

`cluster mark-current` was considered for the exception. It declares more, that the node may serve without its peers, and needs a checkpoint, which 0.2.0 lacks.

`Trust.UNVERIFIED` and the table's WAL mode are deleted. A stored 2 is read as `CONTESTED`, which permits less.

**Still assumed.** A table that was rolled back before a clean stop of 0.3.0 has no evidence against it: `tests/known_issues/test_rollback_before_upgrade.py`.

## Measurements

Three real nodes on etcd, with 270 sealed and 30 open runs, killed with SIGKILL. In all four, every sealed result kept its bytes, and every open run sealed with all its records.

| Release | First attempt | Bytes of the table and its journal, before and after |
|---|---|---|
| 0.1.0 | Opens | 0; 1,683,456 |
| 0.2.0 | Refused; opens after a start and stop | 692,224; 1,781,760 |
| 0.3.0 | The same | 700,416; 1,816,192 |
| 0.4.0 | Opens, as an intact disk | 1,593,344; 1,593,344 |

Up to 1 MiB of that growth is the table's fixed reserve. The required space, 4 MiB plus the table's size, is an estimate. For 0.1.0 it assumes 8 KiB a run, which large labels exceed.

**Found on the way.** The name of a node's shared memory was a hash of its identity file, including the format version. Raising that version would have made the
upgrade from 0.4.0 count as a reboot, after which a group waits for all its nodes. The name now ignores the version.

## A pending run that never ended

A tester had seen `pending_run_count` stay at 1 after a downgrade and an upgrade. The guess was a remembered version above the stored one. That was wrong, at least for this reproduction.
With real nodes, 0.3.0 to 0.4.0 to 0.3.0 to 0.4.0:

| The downgrade | Pending runs on each node |
|---|---|
| Replaces the directories by the backup | 0 |
| Copies the backup over them | 2: the runs created under 0.4.0 |

The later log segments stay, and no metadata lists their streams. Salvaging them automatically was rejected: a replica frees batches only for a confirmed value, since a missing
key can also be a restored store. The status now names each pending run with its last error, and this error names the remedy.
