# The interval of `forkline-scores/4`

## Problem

`forkline-scores/3` covered 95% on both sides together, but with skewed fork effects one bound missed in up to 18% of runs. A failure could raise the
lower bound, from 0.79 to 0.94. Significance tests chose weights and factors. 200 equal pairs excluded a regression of 0.015.

The targets: each bound misses in at most 3.5% of runs if effects are probit-normal with a standard deviation up to 0.8; the median width of sound runs
grows by at most 15%; bounds are monotone from 8 forks or 20 clusters; a comparison makes 90% of the decisions of a paired t test.

## Monotone bounds

An empirical likelihood with a budget of weight for each factor is monotone, but needs 58 Newton solves for each factor, counts the tests' noise once in every crossed
factor, and needs a second formula for comparisons. It was not ported. The chosen bound takes any formula that increases in each factor's variance, and maximizes it over one number: the
amount by which scores are lowered. Comparisons and few groups use the same formula without that search. It costs about 4 ms in a run of 8 to 16 forks.

The first version raised a bound in half of 200 chains of 12 lowered scores, by up to 0.002. The causes, each of which broke a premise of the proof:

| Cause | Change |
|---|---|
| The offset was evaluated at the tests' bound, so the margin could fall as their variance rose | It reads only the mean and the design |
| Each factor subtracted at most the tests' squared margin, so two subtracted it twice | That limit applies only to one factor alone |
| The estimate with equal siblings used the other estimate's position in the range | It has its own |
| The margin for an unseen failure used the mean before the reduction | It uses the mean after it |
| The total has several local minima, and golden-section search found one | A scan brackets them. One chain in 1,000 still rose, by 0.0002 |

## Skewed effects

Each cell has the miss rate of the worse bound in 600 runs, and the median width (`python -m experiments.score_interval_variants 600`).

| Variant | 8 forks at 0.9 | 16 at 0.97, scattered | 4 at 0.97, paired | 8 at 0.9, no effects | Decisions, 80 tasks |
|---|--:|--:|--:|--:|--:|
| `chosen` | 1.8%, 0.243 | 0.3%, 0.085 | 0.5%, 0.218 | 0.7%, 0.063 | 100% |
| `no_skew_allowance` | 11.2%, 0.172 | 12.5%, 0.046 | 10.2%, 0.093 | 0.7%, 0.037 | 100% |
| `probit_t` | 8.7%, 0.201 | 10.3%, 0.050 | 7.2%, 0.110 | 0.7%, 0.038 | 100% |
| `no_offset` | 6.3%, 0.229 | 5.0%, 0.068 | 4.3%, 0.178 | 0.7%, 0.040 | 100% |
| `offset_only` | 4.8%, 0.198 | 1.2%, 0.063 | 0.7%, 0.136 | 0.7%, 0.062 | 100% |
| `not_monotone` | 0.7%, 0.289 | 0.2%, 0.088 | 0.5%, 0.218 | 1.2%, 0.069 | 100% |
| `distribution_free` | 0.8%, 0.380 | 0.2%, 0.204 | 0.0%, 1.175 | 0.0%, 0.355 | 100% |
| `gaffke_differences` | 1.8%, 0.243 | 0.3%, 0.085 | 0.5%, 0.218 | 0.7%, 0.063 | 86% |

The constants were fitted on several hundred designs with up to 3,000 runs each. Guesses that failed:

| Guess | Result |
|---|---|
| Johnson's correction at the true skewness of the largest effects suffices | 12% misses for 16 forks at 0.97. The samples that miss also have a small spread |
| Add the allowance to the whole margin, not to the factor's | Runs of few tests were up to 1.7 times as wide as before |
| The offset need not shrink with the test count | Seven prompts on 800,000 tests at 0.9 had a margin of 0.028, for 0.001 before |
| Small forks need less offset | 16 to 32 forks of 20 tests at 0.97 missed in 4.3% to 5.5% |
| Like effects of two compared runs cancel wholly | 7.5% misses if their deviations are 0.8 and 0.3. Cancelling half gives 2.6% there, and 13% less width than none |
| Ambiguous factors of shared IDs can all count, less twice their noise | 81% coverage in one test, and 1.8 times the width in another. They are now scaled by their estimated effect size, which still reads scores |
| CR2, alone or as a maximum, covers clusters whose size predicts their score | 10% to 13% misses, for 15% with capped weights. It stays a known issue |

## Comparisons

The paired t margin with Johnson's correction, and at least the margin of one unseen regression, misses in up to 4.9% of sparse pass/fail differences, by exact enumeration.
Adding a third of t's margin to the unseen one gave 3.6%, but only 73% of t's decisions near the threshold for 80 tasks of 5 trials. Two more tests in the variance, only
where few tests differ by the whole range, give at most 3.2%.

## Checks whose bounds changed or are missed

Widths are in multiples of 3.92 standard errors.

| Check | Before | Now | Reason |
|---|--:|--:|---|
| **Missed:** 8 forks at 0.97 with small effects, width at most 1.3 | 1.40 | 2.27 | A monotone bound that misses in 2.5% needs a lower margin of 0.017 even if eight forks agree exactly, and the check leaves about 0.022 in all. No true declaration restores it |
| **Missed:** 20 workers at 0.99, width at most 1.4 | 1.25 | 1.69 | Its data look like those of 16 small forks at 0.97, which missed in 5% at a width of 1.37 |
| **Missed:** 100 log-normal costs, width at most 1.45 | 1.45 | 1.49 | The upper bound missed in 5.4% at a shape of 1.5 |
| **Missed:** 10 shared tests, and Zipf shards, widths at most 1.5 and 1.3 | 1.18, 1.15 | 1.62, 1.35 | Mostly the bounds for undeclared retries |
| Coverage of 16 forks, of which a tenth fail whole and the others never | Over 92% | About 80% | The allowance for a run without failures was the step that was not monotone. `distribution_free_interval` covers it, and seven forks keep it |
| One of 100 forks fails whole: distance from the Clopper-Pearson bound | Within 0.003 | 0.006 lower | The skew allowance. The test still allows only 0.003 above |
| Eight clusters have the bound of eight forks | Equal | 0.81 and 0.84 | Only the forks are monotone. The test uses seven |
| Six forks with 20 and 26 failures of 200 differ | Decided | Not at first | The unlimited offset. The test was changed to 60 and 66 |
| A gate's bound for three omitted tests is below every placement of them | Exactly | Within 0.001 | The skew allowance reacts to one low worker |
| A merged record without the others' prompt adds under half to the width | Passed | 4 times | It is a second group of that factor. The test gives it the prompt |

Comparisons near an end of the range lost power. For ten forks at 0.9 with effects of 0.6 in both runs, a gate that Welch's test passes in 90% of runs
passes in 56% with `trial` and 18% without; it passed in 82% before. The earlier formula missed in 12% if only one run had such effects, and ten forks often do not show which case applies.
An option for a smaller assumed deviation than 0.8 would recover the power.
