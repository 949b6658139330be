# A recovery of the metadata never ended if its writes reached etcd's quota

**Found by** an independent tester (a model), on real processes.

**How it showed.** With open runs that took 75% of the quota, `--recover-metadata` on a restored etcd had not ended after 180 s and 71 defragmentations.

**Cause.** The recovery writes every active run again. A refusal at the quota restarted that pass, which wrote the same runs first.

**Fix.** A write that the quota refuses is repeated in place, after the compaction that the refusal starts. The same case ends after 11 defragmentations.

**Cost.** None.

**Test.** `tests/replication/witness/test_store_scan.py`.
