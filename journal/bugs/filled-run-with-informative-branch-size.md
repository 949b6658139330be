# A gate ignores a filled run's `informative_branch_size`

**Found by** an independent tester (a model).

**How it showed.** In 3 of 1,577 random designs, a gate named a winner although the filled run would be refused for that
warning. All three filled bounds were on the winner's side.

**Cause.** Missing workers are added to few branches, with extreme scores, so the fill itself makes size predict score.

**Fix.** None; the bug is open.

**Rejected.** Refusing when a filled run warns. An independent tester (a model) measured that it refuses 10 of 10 sound
runs with 5% of the workers missing at random, and none with 1%.

**Attempts.** Five rules were then evaluated, the first four on the gate's own filled runs. The sound runs had ten forks of ten workers, a pass rate of 0.8 and σ = 0.03, and
workers missing at random. The table gives the refusals in 40 runs; the present gate refuses none.

| Refuse if the warning is in | 1 or 2 missing | 5 | 10 | 20 |
|---|--:|--:|--:|--:|
| Any filled run | 0 | 40 | 40 | 40 |
| A filled run of the end that decides | 0 | 40 | 40 | 40 |
| The filled run that sets the bound | 0 | 40 | 40 | 40 |
| Every filled run of that end | 0 | 0 | 0 | 0 |
| The run with the missing workers in the best fork, at its pass rate | 0 | 0 | 1 | 3 |

The first row bounds every fix from below. Each of those 120 sound runs has a completion with the warning, so a gate that keeps the rule must refuse them all.
The last two rules accept such runs, and so leave the bug. In this design, `--stop-early` would then wait for over 95% of the workers, or need
`--allow-informative-branch-size`, which also turns off the check of the reported records. That does more harm than the bug, so no rule was kept.

No narrower rule exists. Ten forks of ten reported workers, with 40 missing, are the same records whether those 40 are spread evenly or
belong to four forks. The first is every early look at an evenly forked run.

**Harm.** None was measured. Of ten forks with effects of σ = 0.06, the best three got 6, 15 or 45 further workers, which were all
missing. In 180 trials the complete run had the warning 18 times. The gate's interval always contained the true score and the
complete run's interval. So it did in 240 further trials with σ = 0.06 or 0.15, of which 43 had the warning.

[Three further rules](../untraced-selection.md#missing-workers-and-informative-sizes) were measured on the gate that decides from sums, with the same outcome.

**Cost.** None.

**Test.** The expected failure in `tests/known_issues/`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The argument holds. The test's gate then had the interval 0 to 1, and so decided nothing. It now lacks 8 of 108 workers, and has the lower bound 0.52, where the complete run has 0.64.

**Review of these attempts.** An independent reviewer (a model) found them sound, without repeating their figures. They show that a strict rule refuses sound runs, not that no fix exists.
If new forks are allowed, some completion had the warning in 20 of 20 runs that lacked only 2 of 100 workers.
