# A smaller method for means

## Problem

`forkline/1` guessed the score type from float patterns and took a maximum from the data. Costs near
0.03 got an interval of [-0.8, 0.9], and one worker with a single score widened a 50-worker interval
26-fold. A worker with 96% of the weight was covered 57% of the time and noisy clones 85%.
Reweighting branches by their disagreement biased the estimate when shards followed repository or
length. One `base_model` ID in every record made 500 one-task workers count as two.

## Decisions

- **The estimate ignores how branches disagree.** Weights are discount times sample count. Precision
  weights remain for unbounded scores whose noise differs and whose means do not.
- **Leveling widens the interval and no longer moves the estimate.**
- **One crossed cluster term replaces the search for near-clones.** It also covers repeated shards and
  prompts, which the earlier method did not.
- **Only settings that differ between workers add variance.**

Deleted: percentages, graded scores and their maximum, the binomial band, near-clones, jitter and the
jittered majority, four rules for implausible precisions, the dispersion test and its portable
logarithm, the significance test and clip of the skewness, refuting views, trusting a dominant worker,
branch reweighting and the ridge. Named constants fell from 55 to 43. The package has as many lines
as before, about 2,170, because it gained the comparison, `branch_depth`, the sensitivity figure, the
crossed effects and the code that the per-test method shares.

## Uneven branches

Eight branches of 200 to 5 workers with fork effects. Coverage, then width over the oracle's.

| Option | Result |
|---|--:|
| Count weights and CR2 | 99.5%, 6.56 |
| The same, with the effect variance measured under capped weights | 99.3%, 2.39 |
| Count weights, and an interval that contains the capped mean's; far margin √(m² + Δ²) | 97.0%, 1.49 |
| The same, with the far margin max(m, 1.5 Δ), adopted | 97.0%, 1.46 |
| The same, with 2.5 Δ | 97.1%, 1.57 |

Δ is the distance between the two means. The second option wastes the fact that the heavy branch's
error is visible in Δ. With 12 or 40 log-normal repository sizes, correlated at 0.7 with log-normal
costs and drawn anew in each trial, the adopted rule covers 76% and 84%. The factor 2.5 gives 85% and
87%, and plain CR2 86% and 84% (250 trials). None is near 95%, so the narrower one stayed.

## Wrong guesses

- **One branch for each evidence set is enough for clones.** It was not built: workers that all hold
  the same tests would be one branch and hide the fork effects, and near-clones would escape it.
- **With the crossed term, exact clones need no merging.** Coverage agreed, but adding 50 clones
  changed the width of random record sets by factors from 0.5 to 20, through leveling and the trunk.
- **A system prompt cancels in the crossed term.** It cancels in the total and not within branches, so
  eight prompts beside it were covered 91%. IDs that all workers hold are now left out.
- **The smallest correlation measures those common IDs.** With unequal sizes it overstates them, and
  nested prefixes went from 1.03 to 1.15. Their count is used instead.
- **Leveling can take branches as independent.** It handed weight to copies (1.60 against 1.09).
- **The ridge keeps degrees of freedom.** Leveling now does: 1.19 without it and 1.15 with it on eight
  windows, and no change on four other designs. Without it, re-running failed tests biases the
  estimate by 0.017 and not 0.052.
- **A small gain from precision weights is harmless.** Five shards of costs had a bias of 0.27 standard
  errors. Demanding more gain where shards differ leaves 0.09, and widens `10_samples_unequal` from
  1.23 to 1.87, whose width bound was raised for it.
- **The skewness slope needs shrinking.** It changed no width by more than 0.02.
- **The crossed term is cheap.** It took Zipf evidence from 8 queries to 11. One query now bounds it first.

## Cost

Rounds, queries and CPU milliseconds for 40,000 workers with known variances and fork effects, on a
loaded machine. Estimated precisions add one query for `disagreement` where evidence is shared.

| Evidence | `forkline/1` | `forkline/2` |
|---|--:|--:|
| Disjoint | 5, 5, 22 | 2, 2, 21 |
| 90% shared | 5, 5, 24 | 4, 5, 30 |
| Zipf | 8, 8, 409 | 7, 8, 426 |

So the method is no faster. Untried: one pass for the covariance, the bound and `disagreement`, which
use the same view.

## What each part gains alone

`OMP_NUM_THREADS=1 python -m experiments.method_ablations`, 1,500 trials. A cell is the coverage, the
width over the oracle's, and the bias in standard errors.

| Part | Scenario | Without | With |
|---|---|--:|--:|
| Merging re-executions | `reexecution_storm` | 99.9%, 4.70, +0.0 | 96.5%, 1.05, -0.0 |
| Merging re-executions | `all_reexecuted_afresh` | 95.2%, 1.01, -0.0 | 99.3%, 1.41, -0.0 |
| Merging clones | `clones_among_few` | 95.1%, 1.17, +0.1 | 94.9%, 1.16, +0.1 |
| Merging clones | `rates_with_clones` | 97.6%, 1.14, -0.0 | 97.3%, 1.12, -0.0 |
| Pass/fail model | `one_log_at_98` | 100.0%, 1.24, -0.0 | 98.5%, 1.37, -0.0 |
| Pass/fail model | `shared_at_98` | 98.0%, 1.27, +0.0 | 98.5%, 1.09, +0.0 |
| Pass/fail model | `400_workers_at_98` | 99.1%, 13.13, +0.0 | 95.5%, 1.03, +0.0 |
| Placeholders | `one_single_score` | 96.1%, 1.11, +0.0 | 96.1%, 1.04, +0.0 |
| Placeholders | `lognormal_one_test_each` | 99.4%, 17.82, +0.0 | 96.2%, 1.04, +0.0 |
| Placeholders | `400_workers_near_0` | 98.2%, 3.17, +0.0 | 95.9%, 1.08, +0.0 |
| Pooling beside equal scores | `graded_400_workers` | 99.9%, 28.79, +0.0 | 96.5%, 1.07, +0.0 |
| Variance slope | `skewed_5_samples` | 96.8%, 0.89, +0.0 | 99.9%, 1.39, +0.0 |
| Variance slope | `graded_shared` | 93.3%, 0.99, +0.0 | 96.9%, 1.13, +0.0 |
| Variance slope | `lognormal_10_workers` | 96.5%, 1.13, -0.2 | 97.2%, 1.22, -0.2 |
| Views by kind | `diluted_test_cases` | 70.0%, 0.50, +0.0 | 95.1%, 1.00, +0.0 |
| Views by kind | `diluted_prompts_noisy` | 76.4%, 0.60, +0.0 | 94.6%, 1.00, +0.0 |
| Settings are not samples | `one_base_model` | 100.0%, 12.40, -0.0 | 95.8%, 1.03, -0.0 |
| Settings are not samples | `prompts_without_effect` | 100.0%, 2.50, +0.0 | 97.0%, 1.05, +0.0 |
| Discount | `uneven_flat_groups` | 100.0%, 7.16, -0.0 | 96.3%, 1.09, -0.0 |
| Discount | `skewed_pool` | 95.3%, 1.11, -0.0 | 94.9%, 1.04, -0.0 |
| Line searches | `skewed_pool` | 95.3%, 1.10, -0.0 | 94.9%, 1.04, -0.0 |
| Line searches | `nested_prefixes` | 98.9%, 1.94, +0.0 | 97.5%, 1.03, +0.0 |
| Second line search | `skewed_pool` | 95.1%, 1.06, -0.0 | 94.9%, 1.04, -0.0 |
| Second line search | `nested_prefixes` | 98.3%, 1.47, +0.0 | 97.5%, 1.03, +0.0 |
| Precision weights | `precision_ratio_100` | 96.9%, 2.41, +0.0 | 96.7%, 1.36, +0.0 |
| Precision weights | `one_imprecise_worker` | 100.0%, 147.20, -0.0 | 97.7%, 1.55, -0.0 |
| Precision weights | `weak_costs_by_length` | 96.4%, 2.04, +0.0 | 78.9%, 1.79, -0.5 |
| Noise allowance | `3_samples` | 95.3%, 1.03, +0.0 | 95.3%, 1.03, +0.0 |
| Noise allowance | `skewed_20_workers` | 96.8%, 1.14, -0.1 | 97.0%, 1.13, -0.0 |
| Noise allowance | `lognormal_10_workers` | 97.0%, 1.25, -0.3 | 97.2%, 1.22, -0.2 |
| Heterogeneity allowance | `costs_by_repository` | 100.0%, 8.51, -0.3 | 100.0%, 8.56, -0.0 |
| Second smallest variance | `forged_near` | 96.2%, 1.15, +0.4 | 95.9%, 1.01, +0.1 |
| Second smallest variance | `forged_far` | 96.9%, 1.13, +0.2 | 96.9%, 1.13, +0.2 |
| Effect variance in weights | `noisy_400_unequal` | 96.1%, 1.25, -0.0 | 95.3%, 1.05, -0.0 |
| Effect variance in weights | `one_imprecise_worker` | 97.7%, 1.55, -0.0 | 97.7%, 1.55, -0.0 |
| Effect variance in weights | `costs_by_repository` | 100.0%, 8.66, -0.2 | 100.0%, 8.56, -0.0 |
| Hausman's test | `costs_by_repository` | 100.0%, 8.56, -0.0 | 100.0%, 8.56, -0.0 |
| Hausman's test | `skewed_unequal` | 96.1%, 1.28, -0.1 | 96.3%, 1.28, -0.1 |
| Hausman's test | `weak_costs_by_length` | 75.9%, 1.72, -0.6 | 78.9%, 1.79, -0.5 |
| Rank test | `lognormal_50_workers` | 96.5%, 1.08, -0.0 | 96.6%, 1.08, +0.0 |
| Rank test | `skewed_5_samples` | 92.7%, 1.39, -0.0 | 99.9%, 1.39, +0.0 |
| Suspected bias | `skewed_unequal` | 95.5%, 1.27, -0.1 | 96.3%, 1.28, -0.1 |
| Suspected bias | `lognormal_10_workers` | 95.7%, 1.19, -0.2 | 97.2%, 1.22, -0.2 |
| Suspected bias | `weak_costs_by_length` | 60.9%, 1.35, -0.5 | 78.9%, 1.79, -0.5 |
| Stray rule | `stray_lineage` | 99.8%, 43.01, +0.0 | 94.3%, 1.12, +0.0 |
| Leveling | `uneven_strong_effect` | 99.7%, 5.33, +0.0 | 96.7%, 1.57, +0.0 |
| Leveling | `one_large_worker` | 99.9%, 20.07, -0.0 | 100.0%, 6.09, -0.0 |
| Leveling's exact check | `uneven_flat_groups` | 99.5%, 1.56, -0.0 | 96.3%, 1.09, -0.0 |
| Far side of the shift | `large_branch_differs` | 81.7%, 5.68, +0.0 | 99.9%, 11.47, +0.0 |
| Branch effect | `strong_effect` | 12.6%, 0.09, +0.0 | 94.7%, 1.15, +0.0 |
| Branch effect | `no_effect` | 95.1%, 1.00, +0.0 | 97.7%, 1.16, +0.0 |
| Sample effect | `repeated_shards` | 70.3%, 0.51, +0.0 | 95.5%, 1.15, +0.0 |
| Sample effect | `repeated_shards_and_forks` | 88.3%, 0.85, -0.0 | 96.1%, 1.07, -0.0 |
| Sample effect | `noisy_clones_among_few` | 93.9%, 1.11, +0.0 | 95.2%, 1.18, +0.0 |
| Copies as one more replicate | `near_clones_among_few` | 95.2%, 1.19, +0.1 | 95.0%, 1.16, +0.1 |
| Copies as one more replicate | `noisy_clones_among_few` | 95.7%, 1.21, +0.0 | 95.2%, 1.18, +0.0 |
| Kind effects | `prompt_effects` | 86.5%, 0.77, +0.0 | 95.6%, 1.10, +0.0 |
| Leaving out common IDs | `prompt_effects` | 93.3%, 0.97, +0.0 | 95.6%, 1.10, +0.0 |
| Leaving out common IDs | `prompts_without_effect` | 95.9%, 1.02, +0.0 | 97.0%, 1.05, +0.0 |
| Undeclared sharing | `undeclared_90_percent` | 22.6%, 0.15, +0.0 | 94.9%, 1.00, +0.0 |
| Probes | `uneven_flat_groups` | 98.2%, 1.31, -0.0 | 96.3%, 1.09, -0.0 |
| Probes | `sliding_window_of_eight` | 98.3%, 1.28, -0.0 | 97.9%, 1.19, -0.0 |
| Probes | `nested_prefixes` | 97.5%, 1.06, +0.0 | 97.5%, 1.03, +0.0 |
| Continuity correction | `three_workers_at_90` | 99.7%, 2.33, +0.0 | 99.7%, 2.33, +0.0 |
| Student's t for evidence | `5_samples_one_worker` | 87.5%, 0.91, +0.0 | 94.7%, 1.29, +0.0 |

Four parts gain little here and stay. Merging clones makes the result exactly independent of their
number. The continuity correction acts only when a few workers have equal pass counts, which a unit
test covers. Counting copies as one more replicate takes five workers beside 300 clones from 1.31 to
1.24. Merging re-executions is a guarantee, and costs √2 if all workers are run again on new evidence.
