# Further epochs hid lost shards of a known suite

**Found by** an independent tester (a model).

**How it showed.** With `expected_tests`, a candidate of six epochs lost the shards that scored low. Against a baseline of two epochs that lacked one attempt, this worse model passed 26 of 40 gates.
Conversely, sampling workers that lost 2% of their attempts lacked most of them, and a far better model passed 0 of 30.

**Cause.** Workers of equal sizes with trials of their own counted as samples, so only totals compared, and further epochs offset the losses. 0.5.0 had two safeguards, which the waivers for samples had removed:
the side with fewer attempts lacked the difference, and each side had to cover its tests as evenly as the other.

## An attempt that was undone

Three rules compared totals only if either side is shown to sample the suite. These are their passes in 2,400 gates each of a worse and a better model,
on the tester's 1,200 random designs:

| Rule | Worse model | Better model |
|---|--:|--:|
| None | 60 | 1,130 |
| That rule | 60 | 1,082 |
| Also for whole workers beside common tests | 59 | 1,056 |
| Except if even workers have shared and private tests | 60 | 1,136 |

The last was committed as 5130a329, and undone: those designs had chosen it, and a second tester's showed regressions in both directions.

## The fix

1. The survey counts the numbers that trials skip, and a comparison expects an average trial for each.
2. Fewer workers are a smaller plan only if the other side's losses would show too.
3. Shards that may have lost a worker or an attempt must again cover their tests as evenly as the other side.
4. Consecutive numbers show a smaller plan only with `allow_different_tests`, which also waived those attempts in 0.5.0. Lost last trials give the same records as a smaller plan.

Samples that lack under a tenth of the other side's size now lack only that. Each rule was added after the earlier ones left wrong passes, except the fourth, which no random design needed.
These are the passes on 1,000 designs that chose the rules. Most have a smaller baseline:

| | Model with lost failures | Far better model |
|---|--:|--:|
| 0.5.0 | 13 | 413 |
| Before | 22 | 434 |
| Rule 1 | 13 | 430 |
| Rules 1 to 3, in a first form | 2 | 370 |
| All | 2 | 293 |

On designs drawn afterwards, with one gate for each design and model:

| Designs | Lost failures: 0.5.0 | Before | After | Far better: 0.5.0 | Before | After |
|---|--:|--:|--:|--:|--:|--:|
| 1,500 of the same kind | 14 | 35 | 1 | 630 | 638 | 420 |
| 1,700 broader ones, a third with `allow_different_tests` | 313 | 24 | 18 | 905 | 724 | 602 |

In those, no wrong pass is new against either version. The worse models of all earlier testers' scripts pass in none of their gates, and the better ones of the second tester's three designs in 30 of 30.

**Cost.** Sampled or partial epochs with fewer workers than the other side are inconclusive again, unless the run has `expected_workers`, or the gate has `--allow-different-tests` or `--repeats planned`.
`test_complete_runs_keep_their_decision` therefore gives such designs `allow_different_tests`, and bounds their lack without it.

**A correction.** An independent tester (a model) then found that rule 1 refused complete runs of shared and private tests whose trials were job IDs or had one odd seed.
Tests of every trial no longer count toward the cap, and only the gaps beyond the other side's share count. On that tester's 1,121 sound designs, those that both earlier versions passed and this one
does not fell from 100 to 46. The wrong passes of the tables above are unchanged. Three of its 900 worse models pass again, as in 0.5.0 and before the rule.
Ignoring all gaps of equally many trials was tried first: it left 64, and let ten worse models pass again.
Another tester showed that one omitted shared test raised that cap again, to 72% of a run. Beside tests of every trial, gaps now count only on the side with more trials, which leaves 42.
Two of the 900 worse models pass that 0.5.0 left inconclusive. Each lost the last of its sampling workers, and kept at most as many as the baseline has.

**What is left,** as in 0.5.0: lost last trials under `allow_different_tests`, and, without `expected_tests`, omissions beside a baseline with equally many trials that has lost as large a share.
Both are in `tests/known_issues/test_untraced_gaps.py`.

**Tests.** `tests/gates/test_lost_shards.py`, `test_losses_of_a_smaller_baseline_hide_no_omitted_failures`, `test_absent_numbers_are_the_gaps_of_a_dense_sequence`.
