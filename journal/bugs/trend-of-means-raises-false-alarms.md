# Long series of means raised false alarms

**Found by** an independent tester (a model).

**How it showed.** 14 of 60 series of 96 checkpoints with a constant expected score raised an alarm, after one lasting
change of the effects of their tests.

**Cause.** The margin of two neighbours counted as noise that averages out over a block. For means it comes from the
precisions, and includes the lasting effects.

**Fix.** For means, the noise is at most what the actual differences of neighbours imply.

**Cost.** Small gradual falls of means are found less often. Per-test scores are unaffected.

**Test.** `test_lasting_change_of_means_on_the_same_tests_keeps_its_margin` in `tests/analysis/test_regressions.py`.
