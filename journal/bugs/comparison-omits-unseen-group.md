# A comparison did not allow for an unseen group that fails whole

**Found by** an independent tester (a model).

**Symptom.** A candidate that fails a tenth of its forks or clusters whole beat a better baseline; 61.5% of 200 intervals covered.

**Cause.** The pseudo-score's weight came from the difference. Near 0, that is the middle of its range, as if half of the tests had failed.

**Fix.** Each run's own mean on the common tests gives a weight too, for the side on which it can hide a group. All 200 cover.

**Cost.** A nearly perfect run in few forks or workers needs a larger lead, until `branch_depth=0` declares shards.

**Test.** `tests/pooling/scores/test_long_tails.py`.
