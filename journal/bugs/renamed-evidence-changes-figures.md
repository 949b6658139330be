# Renaming tests can change the figures of a run with clones

**Found by** an independent tester (a model).

**Symptom.** Renaming tests, evidence IDs and tags changed 39 of 1,283 random runs, some by several times the width.

**Cause.** Only a few readings of copies are fitted. Where clones tie in every statistic but belong to different workers, `TieBreaker` chooses the
original by a hash of its evidence IDs, and so decides which records one worker averages. Fifteen of the runs were reproduced. None of the seven with
scores depended on the names or values of tags, and nine of the fifteen no longer depended on IDs once those hashes were left out.

**Open.** Leaving them out is no fix. In the other six a tie remains, probably broken by the record ID, and three then depended on tags too. An order
without names must follow from the overlaps of all evidence sets. A record set still has one result, in any order and partitioning.

**Test.** `tests/known_issues/test_mean_model_limits.py`.
