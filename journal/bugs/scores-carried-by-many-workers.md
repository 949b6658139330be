# Scores: passes that over four workers carried over biased the estimate

**Found by** an independent tester (a model).

**Symptom.** Eight seeds each sent a second record with their failures retried, under a new worker ID or with a new observation ID. No interval
covered, and there was no warning.

**Cause.** The detector needed one record that is lowest on every test, among at most four, or among one worker's with equal evidence.

**Fix.** `carried_scores.py` compares each record with the 16 worst on its tests, and counts those that keep all good scores of one. A worker's
records on the same tests are also tested whatever their other evidence is.

| Shards × seeds × attempts × tests of unequal difficulty; 100 trials | Coverage before | Now |
|---|--:|--:|
| 1 × 8 × 2 × 200 | 27% | 100% |
| 1 × 1 × 8 × 200 | 0% | 100% |
| 1 × 100 × 2 × 200 | 13% | 100% |
| 10 × 8 × 2 × 50 | 0% | 100% |
| 10 × 3 × 3 × 20, graded | 2% | 100% |
| 30 × 1 × 6 × 10 (open) | 0% | 87% |
| 1 × 8 × 2 × 50 (open) | 73% | 78% |
| 25 × 8 × 2 × 20 (open) | 0% | 0% |

**Cost.** A finding covers each test's lowest and highest score, which is most of the range. Of 54 designs without carrying, 49 had no finding in 100
trials; the others had 1% to 18%, all with worker effects larger than the noise. Runs with over four distinct records on the same tests take one more round,
about 0.1 s for 40,000.

**Open: short shards.** On 20 tests, an independent worker often keeps all passes of another. A test without the bound for exchangeable records still covered
only 7% of the last row, and had findings in 38% to 100% of several sound designs. Covering the extremes without a test made three sound runs with
shared tests 1.8, 7.5 and 8.0 times as wide as in 0.3.0.

**Open: few flaky tests.** The limit is the number of tests on which attempts differ. A tester measured 15% for eight seeds on shards of 100 tests that pass
90%, and 6% for 200 that pass 95%. In 30 trials of the first, a threshold of 0 bits covered 23%, as 10 bits did. One of −20 bits covered all, but also had a
finding in every run without carrying, whose mean width rose from 0.028 to 0.138.

**Tests.** `tests/pooling/scores/test_carried_scores.py`, and `tests/known_issues/test_score_model_limits.py` for what is open.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The tests show 0% and 20%. The attempts are real, and cost far over a quarter of the width. They are no proof: all vary one detector,
and the second has only three thresholds and 30 trials. A test that pairs each record with its successor in all shards is not ruled out.
