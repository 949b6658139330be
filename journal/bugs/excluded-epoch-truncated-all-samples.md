# One excluded epoch removed an epoch of every sample

**Found by** an independent tester (a model).

**How it showed.** After `inspect log exclude --epoch`, the estimate was 0.600 for a log that reports 0.610.

**Cause.** One sample's list of scores was shorter than its list of trials, so the importer declared no trials at all. The method then counted only each test's first repeats.

**Fix.** The excluded epoch is a null of its own trial. The estimate is then the log's, and a live run, whose plan has that null, equals the log.
With `--repeats planned`, the records omit the null. Omitting it always would make the other epochs look like reruns.

**Cost.** A gate counts the epoch as missing, since its score may have decided the exclusion.

**Tests.** `test_excluded_epoch_leaves_the_other_samples_whole`, and the edit `exclude` of `tests/live/test_inspect_routes.py`.
