# A gate that decides from results

## The problem

The gate of 0.4.0 promised to contain the interval of every completed run. It built a record for each missing worker, tried up to 64 positions
for it, and pooled each filled run. That needed the records, so the command downloaded both runs. With 4 of 1,000 single-task workers
missing on each side, `compare` took 43 s and moved its bound by 0.20; another such run had taken 694 s. The cluster had a second copy of the
logic, with memory limits past which it gave no verdict.

Users need less: a model at the bound passes in at most 2.5% of runs. That holds if the estimate is moved by the worst missing scores,
and if the margin does not shrink when failures go missing.

## The margin for scores that are known only by count

The method imputes nulls and the cells of a roster, and the gate takes that interval as it is. For the rest, five rules were measured with
`python -m experiments.gate_margins` (1,000 runs; percent that pass). In the first rows, an adversary that sees the scores removes the worst, and the bound is the truth.
In the last three, the model clears the bound, and removal is random.

| Design; what is missing | Shift only | With the share's binomial error | With its error between groups, in quadrature | **With a cross term** | That error added linearly |
|---|--:|--:|--:|--:|--:|
| One test a worker; 29% of workers | 33.7 | 0.0 | 0.0 | **0.0** | 0.0 |
| 4 forks; 2% of attempts | 4.4 | 4.3 | 0.8 | **0.3** | 0.3 |
| 8 forks; 2% of attempts | 5.3 | 5.0 | 3.0 | **1.1** | 0.8 |
| 12 forks sized by score; 2% of attempts | 15.2 | 14.7 | 9.1 | **1.1** | 1.1 |
| Gain 0.11; 1 of 40 shards | 96.8 | 95.9 | 90.0 | **90.0** | 51.2 |
| Gain 0.16, 8 forks; 2% of attempts | 85.4 | 85.2 | 82.6 | **68.0** | 64.7 |
| Gain 0.14, single-task; 0.5% of workers | 100 | 100 | 100 | **99.9** | 99.7 |

Quadrature fails because hiding the failures of the worst fork also hides the spread of the forks. The linear sum is the triangle inequality, and
wastes half of the decisions where the missing scores are whole groups. The cross term applies only to scores that join reported groups.

## Weights

| Choice | Effect |
|---|---|
| In a comparison, a missing worker weighs as the heaviest reported one, and not as one with tests of its own | 0.46% in place of 3.1% for 4 of 1,000 single-task workers. `check` keeps the larger weight, because a whole suite of other tests can be missing there |
| The other run's real mean on omitted tests, in place of the opposite end of the range | With the new interval, the case of 1 of 40 shards rose from 59% to 90%. The two changes were not measured apart |
| Omitted attempts beside private tests as tests of their own (first version) | 0% of a gain of 0.12 passed with 1% omitted. As attempts, where that balances the shared tests: 90% |

Percent of 100 comparisons that pass with a gain of 0.12 (0.25 for forks) and 1% missing at random, at least one unit; 0.4.0, then now:

| Design | Workers | Tests | Attempts |
|---|--:|--:|--:|
| 40 shards | 3, 93 | 98, 98 | 98, 98 |
| One test a worker | 94, 97 | 94, 97 | 94, 97 |
| Single-task, 4 trials | 79, 95 | 52, 93 | 79, 95 |
| 20 seeds | 0, 45 | 100, 100 | 100, 100 |
| Shared core | 0, 64 | 91, 94 | 89, 90 |
| 8 forks | 64, 85 | 86, 91 | 86, 91 |

These include the change of the interval, which moves the complete runs by at most one point.

## What was given up

- The interval no longer contains that of every completed run. If a fork of one worker beside six of ten omits 17 failures, the lower bound was 0.88, and the
  completed run's 0.55 (both with the earlier interval). A roster with tests gives the completed run's bound.
- A suite with unequal attempts is now suspect more often. Two seeds that were resumed with a small overlap lack 12% of their attempts unless `repeats` is `planned`.
- Of 320 random runs with missing workers or tests, 58 no longer contain the completed run's interval; at worst the bound was -0.23 for -1.0. A fork without any
  report gave 0.54 for 0.36. Replicates that omit a fifth of their attempts are wider than before: 0.545 for 0.576.
- With `--where` and `--expected-worker-tests`, every omitted attempt may be in the slice, unless the run is one suite. Even then, 40 workers that omit 28% of
  a slice of 34 tests have a lower bound of 0.31, where the completed run has 0.543. With a roster they pass 0.5.

The two highest false-pass rates of `calibration.gates` were run again with 1,500 runs and 0.5% removed: 3.0% for forks sized by score (1.9% when complete), and 2.7% for
a comparison of one-test workers. Their standard error is 0.4 points.

## Wrong guesses

A reviewer's probes passed worse models in four ways, all from counting workers where the method counts trials. A worker with one test "can omit nothing", but
it can fail to report. Retries under new worker IDs filled `expected_workers`, and also made a complete run look short. The limit of `random` was
applied to the run, while a slice or a stratum held all of the missing scores. A baseline's roster applied to any candidate that met one of its cells.

Refusals first came back from the reducer as `ConflictError`, which the dispatcher took for a node's failure and retried for 300 s.

## Other decisions

**Late records** are pooled in the cluster as further streams of the run's selection. Counting each as a missing worker was not built: 5% of speculative copies
after an automatic seal would leave every gate inconclusive.

**The cluster evaluates the gate,** because the checks of imported definitions read records. The baseline is in the route's path: an empty `?baseline=` counts as
absent, so an unset variable would have gated one run's score against the bound for a difference.

**Labels and export marks stay sentences on disk.** `Completeness` is the type in memory and in the API, and it writes them. Earlier releases' marks must be read as text anyway.

## Size

`gates/` has about 1,800 lines, of which about 350 moved there from outside `pooling/`, and `pooling/` lost about 2,200. The weights of omitted attempts are the largest
part that a roster makes unnecessary.
