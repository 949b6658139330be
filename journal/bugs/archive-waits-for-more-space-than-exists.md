# An archive waited for more free space than its disk has

**Found by** the simulator: seed 49015410 with `--fault fill_disk`, and 49024282 with `--fault remove_segment`.

**How it showed.** With 1 GiB free again, a node lacked an archive and failed the status until the ten-minute backoff would have ended.

**Cause.** After a write had failed for lack of space, the node removed the partial file, measured the free space and waited for more than that.
Another writer had released its space between the failure and the measurement.

**Fix.** If over 16 MiB more is free than the partial file and the last eighth of the reserve need, the node retries once before it waits.

**Rejected.** An earlier measurement only narrows the race, since a build fails in another process. Unlimited retries would loop under a quota.

**Cost.** Two attempts in ten minutes instead of one under a quota, for a salvage, or if a build's temporary table or rejected write exceeds 16 MiB.

**Test.** `test_archive_is_retried_once_if_its_size_does_not_explain_the_failure` in `tests/archives/test_archive_backoff.py`.
