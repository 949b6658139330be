# File times missed a restore, and took chmod for one

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a crash and a reboot of a majority, `cp old/log/* log` went unnoticed, and the run sealed with 5 of 10 records. Conversely,
`chown -R` after a power loss, as Kubernetes' `fsGroup` does it, made every disk count as damaged. After a clean stop, it made a recovery need `--allow-missing-nodes`.

**Cause.** Across a reboot, only [ctimes](file-copy-passes-for-restart.md) showed a restore in place. `cp` sets them as a write does, and `chmod` as `cp -a` does.

**Fix.** Two empty files in `markers/` have state in their names (`storage/name_marker.py`): the log's last position, and the sequence number of the local
checkpoint. Each is renamed, and its directory fsynced, before any reply. A name includes the file's own inode, so a restore cannot bring an earlier one back:

| The start finds | Verdict |
|---|---|
| Both originals, and the checkpoint that they name | No restore, whatever the ctimes. The log and the metadata are compared with exact positions |
| An original that is ahead of the checkpoint, or only copies | A restore |
| No marker, as after an earlier release or a full disk; or a file system without inode generations, where a copy can get the same inode | The ctimes decide, as before |

**Rejected.** Renaming with each checkpoint only: `cp -a` of a copy from the last 0.3 s, which the ctimes show, would pass. That holds for any design
without a write for each acknowledgement that a copy cannot undo: chmod after a power loss, and that copy, leave the same contents, names and inodes.
A position in a file's content: `cp -a` restores that file too.

**Cost.** A rename and a directory fsync for each group commit, and for each local checkpoint. One more checkpoint for each segment.
A tool that walks the directory of a busy node can report a vanished marker. The p99 of acknowledgements, in alternating trials of
`python -m benchmarks.main_job --seconds 12` on 32 AMD EPYC cores:

| Records a second | File system | Trials | Before, ms | After, ms |
|--:|---|--:|--:|--:|
| 45,000 | ext4 without a journal | 2 | 29-34 | 32-34 |
| 100,000 | The same | 3 | 62-2,038 | 128-415 |
| 9,300 | ext4 with a journal, on a loop device | 3 | 30-33 | 36-42 |

**Tests.** `tests/replication/disks/test_restore_markers.py`, `tests/cluster/test_restored_files.py` and `tests/cluster/test_restored_files.py`.

**Open: no inode generations.** There, `chmod` after a power loss still counts as a restore (`tests/known_issues/test_attributes_without_inode_generations.py`), which is a false refusal and loses no record.
An independent reviewer (a model) suggested a marker's birth time or file handle in place of the generation. A prototype took the birth time from `statx`, on overlayfs over ext4,
where 1,000 of 1,000 recreated files got their inode number back:

| Change after a power loss | ctimes | Birth time | Birth time cut to whole seconds |
|---|--:|--:|--:|
| `chmod`, `chown` or hard links: falsely refused, of 9 | 9 | 0 | 0 |
| The restores of `test_restore_markers.py`: missed, of 48 | 0 | 0 | 0 |
| Old markers copied onto their inode numbers, within a second of their creation: missed, of 10 | 0 | 0 | 10 |
| Old markers restored as hard links, and the other files with `cp -a`: missed, of 10 | 0 | 10 | 10 |

It ends the false refusal, but passes a rollback that the ctimes detect, so it was not adopted. A hard link keeps a generation and a file handle too. NFS was not measured.
An independent reviewer (a model) confirmed that the adopted code misses that restore on ext4, in 5 of 5 trials at the level of `LocalCheckpoint`, and none with copied markers. So birth times would only
have matched ext4. That miss has [its own entry](hard-linked-markers-hide-a-restore.md).
