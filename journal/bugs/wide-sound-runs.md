# Three runs without effects became 3 to 9 times as wide

**Found by** an independent tester (a model), before the release of the changes that caused it.

**Cause.** Each has the records, or nearly the distribution, of a design with effects that 0.3.0 undercovered. All three stay wide. An attempt
succeeds if it keeps that coverage at 1.25 times the old width.

## Means of five epochs under one worker ID: no fix is possible

Twenty workers send five independent pass rates on 50 tests each, with θ = 0.700. The width is 0.182. Records have no order, so sort each worker's rates.
They are then exactly the records of a worker that [retries its failures](means-carried-passes.md) and gains the difference each time. Its first attempts
have θ = 0.638. If 1 is the bad outcome, the reverse order gives θ = 0.761. One distribution of records thus has all three estimands, and an interval
that covers the outer two 95% of the time is at least 0.123 wide in 90% of runs. The limit is 0.073.

**Fixed: the advice.** The result had no warning, and the explanation recommended more workers, which cannot narrow it. The result now warns
`unequal_repeats` if attempts add a quarter to the width. That warning's text and the first recommendation name lists of repeats.

## One worker lacks a common ID of unequal flat lists: no fix is possible

Forty workers have 20 scores and 21 to 25 private IDs, and all but one have a common ID. The width is 0.96. The lists are exactly those of
[two system prompts](lone-prompt-in-flat-lists.md), if one of the lone worker's private IDs is the second. Only its 20 scores can show the prompts' variance τ², while
the estimate has nearly the whole effect of the other prompt.

Let an interval contain the floor and be at most m times as wide in half of the sound runs. With normal scores, its miss rate at τ is at least
that of the best such half, which the likelihood ratio of the groups' contrasts selects (Neyman and Pearson). This holds for every method that
commutes with a shift of the scores. From 100,000 draws, at the worst of eight values of τ:

| m | 1.25 | 2 | 3 | 4 | 6 |
|---|--:|--:|--:|--:|--:|
| Highest possible coverage, groups of 780 and 20 scores | 80% | 86% | 91% | 93% | 95% |
| The same, one of 800 and ten of 20 | 94.3% | 99% | 100% | 100% | 100% |

Counting the factor only if the lone worker deviates by 0.67, 1 or 1.96 standard errors covered 78%, 68% and 46% in that model.

**Fixed: the advice.** Only the explanation named the remedy. The result now has it in `width_advice` if flat lists add a quarter to the width, and the command
line and the page show that. A new warning was rejected: the client of 0.3.0 decodes `warnings` as a closed set, so it would fail on the result.
The test is `tests/pooling/means/test_explanation.py`.

## One of a tag's eleven values has 80% of the tests: four attempts failed

The width is 5.8 times the floor, because the noise of ten small values counts as the variance of [the large one](undeclared-cluster-tags.md). The second row above rules out only
95% at 1.25, so four rules were simulated on the clusters' means, with the method's weights and degrees of freedom. Coverage is the lowest over normal and pass/fail
scores with τ from 0 to σ, in 20,000 trials each. In the last column the small values also differ from the large one by 2τ, which is outside the model.

| Rule | Median width over the floor | Coverage | With that difference |
|---|--:|--:|--:|
| Kept | 5.8 | 99.7% | 75% |
| Count the tag only if its spread exceeds its own noise | 1.0 | 87% | 75% |
| Subtract that noise, times t² | 1.0 | 85% | 71% |
| Subtract it times z², as for branches | 3.8 | 96% | 73% |
| Only reach the interval of the mean with capped weights | 2.9 | 97% | 69% |

The rules that reach the width undercover. The other two stay far above it, and give up coverage for that: the third falls from 97.8% to 94.1%
for one value of 500 tests and ten of 50. The result warns `missing_cluster_tag`, whose text names `cluster_by="none"`.

**Tests.** `tests/pooling/test_ambiguous_designs.py`, and `tests/known_issues/test_wide_sound_runs.py` for what is open.

## Review

An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the rejected rules. The
tests show widths of 0.18, 0.96 and 0.36. All three bugs only add width.

- Five epochs: the argument holds. It needs both orders, so it would not if a run declared which outcome is good.
- A lacking common ID: the table, which was not recomputed, rules out 1.25 times the floor. It does not show that 9 times is needed rather than 6.
- A dominant tag value: the attempts were simulated on the clusters' means, and not built. Two of them remove a third to a half of the width, for some
  coverage.
