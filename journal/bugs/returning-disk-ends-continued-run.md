# A given-up disk ended a run that had gone on without it

**Found by** an independent tester (a model), on 0.3.0.

| After `--allow-missing-nodes` | Cause | Fix |
|---|---|---|
| A run acknowledged 490 records after `accept-loss`. The given-up disk joined a second recovery, and its old seal of 10 records won | The recovery merged the copies of all disks, whatever their history | A disk from before the last forced recovery counts as missing, and is then checked like any that returns |
| The disk had the run's deletion instead, and deleted the continued run | Only a seal was checked against a continuation | A tombstone conflicts with a run that was continued, pinned or given a new stream |
| Retention deleted a run whose pin only the disk knew, and the disk then deleted the last archive | Every tombstone counted as an operator's decision | The tombstone says if retention wrote it, and that conflicts with a later pin |
| One lagging disk of a given-up group put a run back as open. It sealed with 10 of 100 records, without `lost_disks` | Only the recovery itself marked streams | A record stream that one disk adds lists its other replicas as lost |

For a conflict, the node exits and names the run.

**Cost.** An open run that a returning disk puts back has `lost_disks` even if the other disks return too.

**Tests.** The last three in `tests/replication/recovery/test_returning_disks.py`.
