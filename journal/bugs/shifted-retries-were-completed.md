# Retries that score differently got the bound for absent attempts

**Found by** an independent tester (a model), in the fix for [private failures](private-failures-beside-replicas.md).

**Symptom.** The best 92% of 1,000 graded tests got four more attempts in separate records, which scored higher. With `branch_depth=0`, none of 20 intervals
covered the mean of first attempts: 0.58 to 0.67 for 0.5. Before that fix, all did.

**Cause.** The bound assumes that later attempts are like the first. The test of first records refuted that in one direction only, and never
if every record had a private test.

**Fix.** Each test's lowest and highest score stay in force if that test is significant in the other direction, or if the records' means differ, each at 1%.

| Retries, in 40 trials | Coverage before | Now |
|---|--:|--:|
| Graded, higher by 0.1, 0.15 and 0.3 latent standard deviations | 85%, 28%, 5% | 100% |
| Of passes, lower by 0.5, in five shards with a private test in every record | 50% | 100% |

**Cost.** Of 100 runs with 10 and 20 private failures, the mean width rose from 0.100 to 0.107 and from 0.132 to 0.146. Private failures beside workers
with significant effects keep the wide interval: one private failure for each of 20 such workers takes the width from 0.10 to 0.87.

**Failed attempt.** The narrow bound whatever the records' means is the version before this fix. It covered 50% of the table's last row.
There, too, every record has a private test and the records' means differ.

**Test.** `test_interval_covers_first_attempts_if_retries_of_high_scores_are_higher`; `tests/known_issues/test_private_failures_with_effects.py` for the cost.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The test shows widths of 0.10 and 0.87. The attempt is the earlier code, which undercovered. Nothing proves that no rule separates the
two designs. The bug only adds width.
