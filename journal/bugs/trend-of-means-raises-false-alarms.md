# Long series of means raised false alarms

**Found by** an independent tester (a model).

**How it showed.** 14 of 60 series of 96 checkpoints with a constant expected score raised an alarm, after one lasting
change of the effects of their tests.

**Cause.** The margin of two neighbours counted as noise that averages out over a block. For means it comes from the
precisions, and includes the lasting effects.

**Fix.** For means, the noise is at most what the actual differences of neighbours imply, plus the gate's allowance for a
negative correlation of the two runs. The lasting effects of a test on two blocks are thus taken to be at worst
independent. Then 2 of the 60 series raise an alarm.

**What failed.** Keeping that allowance in full raised no alarm, but found none of 40 gradual falls by 0.4 standard
deviations of a score, among 48 checkpoints of 200 tests.

**Cost.** In that design, 20 of 20 such falls are found, and 20 of 20 sudden ones by 0.3. Release 0.5.0 also found all 40
gradual falls by 0.2, which are 1.6 standard deviations of a chance change of the effects, and so below the new margin.
Per-test scores are unaffected.

**Test.** `test_lasting_change_of_means_on_the_same_tests_keeps_its_margin` in `tests/analysis/test_regressions.py`.
