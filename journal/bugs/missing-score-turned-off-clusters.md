# One null, or a side of means, turned off the clusters of a tag

**Found by** independent testers (models), on files.

**How it showed.** A run of 20 repositories was inconclusive on 0.516 to 0.764. With one failure reported as null, it passed on 0.620 to 0.681.
Against a baseline of means, a candidate with 24 repositories and no true difference passed in 31 of 96 runs.

**Cause.** A tag counts as clusters from 20 effective values on, which were counted on the scored tests: 19.999. The method for means reads no tags.

**Fix.** Tags are classified on the planned tests. That does not cover a null without its tag, or a lost worker. So a result says how many further
tests could give a fixed tag enough values, and a gate that lacks so many also covers the interval for new values, even under a waiver. Scored
records that are pooled as means report the margin of their clusters, and the gate adds it. A side without tags is taken to vary as much.

A refusal was the other option for means. It would have named `--cluster-by none`, which brings the false passes back.

The first margin was symmetric on the probit scale. At a pass rate of 0.86, its lower bound missed in 3.7% of 600 comparisons and 4.5% of 600
checks. The margin toward the middle of the range now has the variance at its bound. In 2,000 new runs each, at rates of 0.5 and 0.86, no bound then
missed in over 2.9%.

**Cost.** Median widths of gates, with 50 tests for each repository:

| Design | Before | After |
|---|--:|--:|
| 12 repositories, 2% nulls | 0.101 | 0.101 |
| 24 repositories, 2% nulls | 0.178 | 0.178 |
| 24 repositories without effects, against means | 0.081 | 0.088 |
| 24 repositories with effects of 0.5, against means | 0.081 | 0.23 |

The `interval` of a result of means still has no clusters. Only gates and verdicts add them.

**Test.** `test_missing_score_turns_off_no_clusters` in `tests/gates/test_missing_data_widens.py`. All 60 cases failed on 0.5.0.
