# Gates and backups ignored the marks of a forced recovery

**Found by** an independent tester (a model). The second row was found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A gate passed a sealed run whose description had `lost_disks`, and refused its export | It read `lost_disks` from the sealed result, which never changes | Gates, a node's verdicts and `is_incomplete` read the run's too |
| A gate passed that run's archive in a backup | The same | The archive gets the label `incomplete_import` |
| After a backup and a restore, retention deleted a run whose pin only given-up disks had known | The description did not say that retention keeps the run | It has `may_lack_pin`. A restore stores that, until a pin or unpin |

**Wrong guess.** That a gate may decide because the sealed result is exact. It counts or refuses late records, so it must refuse if they may be lost.

**Cost.** After a majority was given up, every gate on a baseline of that group needs `--allow-incomplete`, until the disks return.

**Test.** `tests/cli/commands/test_lost_disk_marks.py`.
