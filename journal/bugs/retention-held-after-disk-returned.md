# Retention stayed suspended after a given-up disk had returned

**Found by** the script of an earlier bug.

**How it showed.** Two of three disks were given up and replaced. One then returned, current by its machine's memory,
and no run from before the recovery ever expired.

**Cause.** A disk whose node had run on a replacement proved nothing. That is right for records, which the replacement
may have acknowledged, but not for votes from before the recovery.

**Fix.** For a run's home group, such a disk counts as current.

**Cost.** None.

**Test.** `test_retention_resumes_once_a_current_disk_returns_after_its_replacement` in
`tests/replication/witness/test_forced_recovery.py`.
