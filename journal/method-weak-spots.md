# Resolving the method's weak spots

This is about `forkline/1`. [smaller-method.md](smaller-method.md) describes what replaced it.

## Problem

The first design had five parts: a multiplicative discount, inverse-variance weights with a
4-sigma fallback to sample counts, a test-case view, a test for undeclared sharing, and CR2 over
top-level branches. It handled Gaussian workers with known precisions, and failed on ordinary
inputs. A dense prototype of it, without the test for undeclared sharing, gave (600 trials; coverage
of the 95% interval, then median width over the oracle's):

| Scenario | First design | Cause |
|---|--:|---|
| `20_workers_at_98` | 28%, 0.96 | Precision depends on the estimate |
| `shared_at_98` | 86%, 0.99 | The same, and a symmetric interval |
| `5_samples_shared` | 85%, 0.86 | Precision is noisy |
| `skewed_unequal` | 47%, 1.15 | Precision depends on the estimate |
| `clones` | 85%, 1.03 | Copies count as workers |
| `reexecution_storm` | 99%, 1.74 | Copies count as workers |
| `diluted_prompts` | 67%, 0.50 | Only test cases had a view |
| `stray_lineage` | 96%, 42.8 | One stray made two branches |
| `one_large_worker` | 100%, 13.5 | One degree of freedom |
| `precision_ratio_1e6` | 100%, 2,933 | One degree of freedom |

Two principles cover most rows. **Decide what a precision is worth before using it**, so that all
later steps see sound variances: for pass rates that one replacement fixes the weights, the false
alarm for undeclared sharing and the interval. **Reduce records to units first**, so that no later
step has a case for copies.

## What each part gains alone

`OMP_NUM_THREADS=1 python -m experiments.method_ablations`, 2,000 trials, one part replaced at a time.

| Part | Scenario | Without | With |
|---|---|--:|--:|
| Merging re-executions | `all_reexecuted` | 94.3%, 1.01 | 95.0%, 1.01 |
| Merging re-executions | `all_reexecuted_afresh` | 95.5%, 1.01 | 99.2%, 1.41 |
| Merging clones | `clones` | 95.0%, 1.00 | 95.0%, 1.00 |
| Merging clones | `clones_among_few` | 85.4%, 1.00 | 95.2%, 1.16 |
| Merging near-clones | `near_clones_among_few` | 85.0%, 1.00 | 95.2%, 1.16 |
| Bounded scores | `400_workers_at_98` | 100.0%, 15.01 | 95.2%, 1.03 |
| Bounded scores | `shared_at_98` | 97.5%, 1.10 | 98.5%, 1.09 |
| Bounded scores | `graded_30_workers` | 78.7%, 1.24 | 97.2%, 1.13 |
| Bounded scores | `graded_400_workers` | 100.0%, 36.43 | 95.8%, 1.04 |
| Implausible precision | `forged_near` | 51.1%, 1.30 | 96.3%, 1.00 |
| Discounting implausible units | `forged_outlier` | 100.0%, 16.30 | 96.2%, 1.03 |
| Discounting implausible units | `forged_beside_shared` | 98.8%, 3.77 | 95.2%, 1.00 |
| Jittered majority | `jittered_near_clones_among_few` | 84.0%, 0.99 | 94.3%, 1.14 |
| Skewness | `skewed_half_shared` | 84.2%, 0.92 | 99.5%, 1.09 |
| Skewness | `skewed_5_samples` | 77.3%, 0.89 | 99.8%, 1.18 |
| Skewness | `graded_shared` | 92.8%, 1.00 | 95.6%, 1.10 |
| Skewness | `5_samples_shared` | 96.2%, 1.18 | 99.9%, 1.27 |
| Variance slope | `skewed_half_shared` | 96.0%, 0.94 | 99.5%, 1.09 |
| Variance slope | `skewed_5_samples` | 96.8%, 0.89 | 99.8%, 1.18 |
| Variance slope | `graded_shared` | 93.3%, 1.00 | 95.6%, 1.10 |
| Variance slope | `5_samples_shared` | 96.5%, 1.18 | 99.9%, 1.27 |
| One ID for each sample | `diluted_prompts_noisy` | 76.6%, 0.60 | 94.7%, 1.00 |
| Sample-count weights | `skewed_20_workers` | 79.1%, 1.16 | 96.5%, 1.12 |
| Sample-count weights | `3_samples` | 94.7%, 1.09 | 95.5%, 1.02 |
| Suspected bias | `skewed_unequal` | 85.9%, 1.27 | 95.6%, 1.29 |
| Suspected bias | `precision_ratio_100` | 97.4%, 1.23 | 97.4%, 1.25 |
| Student's t for evidence | `5_samples_shared` | 99.6%, 0.96 | 99.9%, 1.27 |
| Views by kind | `diluted_test_cases` | 70.4%, 0.50 | 94.8%, 1.00 |
| Views by kind | `diluted_prompts` | 70.4%, 0.50 | 94.8%, 1.00 |
| Refuting views | `inert_shared_prompts` | 100.0%, 3.63 | 98.2%, 1.22 |
| Discount | `uneven_flat_groups` | 94.3%, 1.81 | 95.7%, 1.07 |
| Discount | `skewed_pool` | 95.5%, 1.11 | 95.0%, 1.04 |
| Line search | `skewed_pool` | 95.4%, 1.09 | 95.0%, 1.04 |
| Ridge | `skewed_pool` | 95.0%, 1.04 | 95.0%, 1.04 |
| Ridge | `sliding_window_of_eight` | 99.1%, 2.85 | 97.0%, 1.11 |
| Stray rule | `stray_lineage` | 95.3%, 41.97 | 94.5%, 1.11 |
| Leveling | `uneven_no_effect` | 99.9%, 2.93 | 98.9%, 1.70 |
| Leveling | `dominant_no_effect` | 99.5%, 8.34 | 97.4%, 3.28 |
| Leveling | `one_medium_worker` | 100.0%, 4.83 | 96.9%, 1.82 |
| Trusting a dominant worker | `one_large_worker` | 96.3%, 4.93 | 95.3%, 1.00 |
| Trusting a dominant worker | `precision_ratio_1e6` | 99.4%, 3075.21 | 95.0%, 1.01 |
| Trusting a dominant worker | `one_large_worker_weak_noise` | 95.8%, 1.14 | 55.6%, 0.21 |
| Fork term | `strong_effect` | 13.6%, 0.09 | 94.8%, 1.14 |
| Fork term | `no_effect` | 95.5%, 1.00 | 97.9%, 1.16 |
| Undeclared sharing | `undeclared_90_percent` | 23.4%, 0.15 | 95.3%, 1.00 |

Merging re-executions gains no coverage here, because a worker's records already fall in one
branch. It is kept for the guarantee that they have one worker's weight, and costs √2 if every
worker is run again on new evidence. The variance slope costs width on five shared samples, and is
kept for skewed scores near a bound (`graded_shared`, and `shared_at_98` where the pass rates are not
recognized). [method-audit.md](method-audit.md) explains it and the other parts that an audit added.

## Wrong guesses and failures

- **Pass rates are the only bounded scores that matter.** Partial credit near the maximum covered
  79% with 30 workers and was 32 times too wide with 400. Workers at the maximum invent a precision,
  which looked like undeclared sharing. They now get the pooled variance too.
- **A generous allowance for noisy variances handles skewed scores.** It cost 9% of width on
  `precision_ratio_4` and left `skewed_unequal` at 86%. Widening one side by the suspected bias
  fixed both.
- **A better-converged discount is always better.** An exact line search put nearly all weight on
  the two ends of eight sliding windows, leaving one degree of freedom. A ridge of 0.05 was too
  small (2.27 against the prototype's 1.14 on one design); 0.2 gives 1.34. It applies to the line
  search only, so that a group of identical evidence sets still counts as exactly one worker.
- **Leveling can trust its own approximation.** It assumes that all pairs of branches covary
  equally. On flat groups with worker noise it widened the interval from 1.01 to 1.39. The candidate
  is now evaluated exactly, in one or two more rounds, before it is adopted.
- **Leveling is harmless.** It handed weight to undetected near-clones, and their coverage fell
  from 85% to 67%. It is now skipped where most branches are heavily discounted single workers. After
  a dominant worker was contradicted it also cost coverage (92.5%), and is skipped there.
- **Undeclared sharing within branches is counted twice.** Subtracting it from the fork term left
  the median width at 1.49, so that change was dropped.
- **Probe signs can come from worker IDs.** A property test found that a clone's name could flip
  the test for undeclared sharing. Record IDs would break shift equivariance. The signs now come from
  the ranks of the residuals.

The two regressions in width were found by comparing the method with the prototype on 240 random
designs (overlap pattern, tree, effects, precisions, score type; 1,000 trials each). Afterwards none
covered below 93%, against four for the prototype, and the geometric mean width was 1.46 against
1.48. Nested evidence with very unequal worker variances remains up to 1.6 times wider than the
prototype.

## The dominant worker is a real trade-off

One worker has 5,000 samples and twenty have 10. A worker effect below the small workers' noise
cannot be detected, yet it dwarfs the large worker's standard error.

| Choice | No effect | Effect of 0.05 | Two records, precision ratio 1e6 |
|---|--:|--:|--:|
| Always allow for it | 96%, 4.93 | 96%, 1.14 | 3,075 times too wide |
| Trust until contradicted | 95%, 1.00 | 56%, 0.21 | 1.01 |

The method trusts, but only a single worker with 90% of the weight: its precision is a statement
about its own noise. A branch of several workers makes no statement about its fork, so a dominant
branch pays the width (`dominant_no_effect`).
