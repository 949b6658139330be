# Very heavy tails and pruned forks: no fix is possible

**Found** as recorded limits; a developer measured them. In both, a run with another θ often has exactly the records of a sound run.

## Very heavy tails

| Per-test scores, 300 trials | Coverage |
|---|--:|
| 30 exponential costs with mean 1 | 97% |
| The same, and each costs 1,000 more with probability 0.01 | 24% |
| The same with `score_range=(0, 1100)` | 99.7% |
| 30 log-normal costs, σ = 1.5, 3 and 4 | 95%, 69%, 26% |
| 100 Pareto costs, α = 3, 1.5 and 1.1 | 95%, 80%, 49% |

**Proof.** Let P be any distribution of n scores with mean θ. Let Q add M to each score with probability ε, so that its mean is θ + εM. With probability
q = (1 − ε)ⁿ no score is changed, and the records then have the distribution of P. A method that misses Q's mean in at most 5% of runs must therefore
reach θ + εM in at least 1 − 0.05 / q of P's runs.

In the second row q = 0.74 and Q's mean is 11. So 93% of the first row's runs would need an upper bound of 11, where the median one has 1.66 and a width of 1.0.
M is arbitrary, so no finite bound covers every tail. Only a declared range limits M, and the third row has the width 127.
The argument holds for means too. The [extension for long tails](scores-model-limits.md#long-tails-fixed-for-log-normal-costs) is the part that a default can do.

## Pruned forks

Of 32 forks with normal effects of σ = 0.3, only those with a positive effect report, each with 50 tests. θ is 0, and 1.5% of 200 intervals cover it.

**Proof.** The reported effects are independent half-normal draws. Given their number, the records thus have exactly the distribution of an unpruned run whose
forks have half-normal effects, and whose θ is 0.239. That run is sound: 94% of the same intervals cover 0.239, at a median width of 0.234.
An interval that covers each θ in 95% of runs contains both in 90%.

The pruned forks could as well have had any lower scores, and there could have been any number of them, with the same records. So a method that covers
every pruning must reach the lowest possible score in 95% of sound runs. A caller has to submit the pruned forks' records. A gate
counts them as missing if the run expects their workers, within the [limit for unreported forks](fitted-gate-margins.md).

**Tests.** `test_costs_with_rare_extreme_values_are_covered` and `test_run_with_pruned_forks_is_covered` in `tests/known_issues/test_score_model_limits.py`.

## Review

An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning. The tests show 26% and 0%. Both proofs and
their figures hold.
