# A restore under the cluster's own ID did not name a lost seal

**Found by** an independent tester (a model).

**How it showed.** A return to older disks reopened a sealed run. After the promotion, `restore --from-cluster` with the cluster's own ID exited with 0.

**Cause.** The newest segment had the open run, as the cluster did, and decided it. The older segment with the seal was ignored.

**Fix.** Under the own ID, every segment is compared for seals that the cluster lacks. The command exits with 4, and names the segment.

**Cost.** Such a restore reads all segments even with `--run`. It names the run each time, until the run is deleted.

**Test.** `test_restore_under_the_own_id_names_a_lost_seal` in `tests/backup/test_bucket_restorer.py`.
