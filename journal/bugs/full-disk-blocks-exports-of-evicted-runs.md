# Full disks blocked the exports of uploaded runs

**Found by** an independent tester (a model).

**How it showed.** With less than an eighth of the reserve free, the nodes evicted every archive and fetched none. Exports got 507, and
backups exited with 6.

**Cause.** A download kept the part of the reserve that is meant for repairs.

**Fix.** A download from the bucket may use all free space. Its file is evicted again 10 s after its last use.

**Cost.** Repairs can lack space during that time. An archive that is larger than the free space still gets 507.

**Test.** `test_sealed_run_is_exported_from_full_disks_beside_a_bucket` in `tests/archives/tier/test_archive_cache.py`.
