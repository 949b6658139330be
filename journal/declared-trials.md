# Selecting scores by declaration, and bounding what is not declared

## Problem

`forkline-scores/3` decided from the scores whether records were retries, with about a dozen significance tests in 662 lines. A missed detection
left no coverage: 1.2% for three seeds that carry passes over on shards of 20 tests. A false one cost width: one preempted worker took a sound run from 0.096 to 0.879.

## Decision

Records declare `trial` and `retry`, and the lowest retry of each slot counts. Runs that declare nothing get two bounds and the hypotheses of copies.
[docs/declarations.md](../docs/declarations.md) has the rules and today's figures. Release 0.4.0 gave these on the same designs, in 400 runs of seed 0:

| Design, undeclared | 0.4.0: bias | Coverage | Width | Now: bias | Coverage | Width | Declared width |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3 seeds, shards of 20 | 0.00 | 96.0% | 0.077 | 0.00 | 98.2% | 0.092 | 0.075 |
| 4 seeds, shards of 5 | 0.00 | 93.0% | 0.072 | 0.00 | 100% | 0.367 | 0.071 |
| Failures retried twice, shards of 20 | 0.00 | 98.2% | 0.105 | +0.11 | 100% | 0.361 | 0.100 |
| The same, one test a worker | 0.00 | 97.5% | 0.100 | +0.11 | 94.5% | 0.195 | 0.100 |
| Passes carried over, shards of 20 | +0.08 | 1.2% | 0.081 | +0.08 | 100% | 0.266 | 0.075 |

So where the detection worked, an undeclared run is now worse off: its estimate is biased, and only its interval is right.

## Options tried

| Option | Result | Kept |
|---|---|---|
| Only the two shifts | If high scores are retried by a stronger agent, the lower bound was 0.547 for a true 0.5 | No. Once a shift exceeds the standard error, the interval also contains that of the records with a test of their own |
| Take the *estimate* from those records | Not built. It would remove the bias of retried failures, but drops a seed that was merely preempted, and every rerun of random tests | No |
| The share p of good tests as passes / (count + 2) | With 2, 6 or 30 of 1,200 attempts lost at random, a tenth of the runs were 6.7 to 8.3 times as wide as their floor. p came from two tests | No |
| p as a Clopper-Pearson bound at 1% | That percentile fell to 1.4, and the coverage of the retry designs stayed. One run in 90 was still three times as wide | No: 0.1% |
| Always cover the whole run beside its hypotheses | Exact clones in a further fork made the interval 3.4 times as wide; 0.4.0 had 1.0 | No. If an order explains all ties, the whole run adds only its evidence interval. This is the one place where scores narrow anything |
| A hypothesis without clones in every run | Five forks of deterministic and sampled tasks were 0.40 wide, against under 0.1 | Only in a run of one branch |
| A retry bound for every hypothesis | Without the clones of deterministic tasks, the sampled ones look retried: 0.243, against 0.119 | Not if most repeated scores are whole shards |
| The same, only if the whole run's shift exceeds half a standard error | No gain on overlapping shards, and a copy narrowed a retried run to 0.77 | No |
| Nulls that a retry replaces are not missing under `"random"` | With 25% errors, all retried, a gate passed at 0.577 for a true 0.5, at any `max_missing_share` | No |
| A retry whose first execution left no record is complete | If half of the failures kill their sandbox, a gate passed at 0.577 for a true 0.5 | No. The slot counts in the estimate and is also missing, which gives 0.463 |

## Two further attempts

**The carry-over bound for workers with one test.** Any failure and pass of one test then may continue each other, so the interval reaches the means of the tests' lowest and highest scores. In 60 runs each:

| One test a worker, undeclared | Coverage | Width | With that bound: coverage | Width |
|---|--:|--:|--:|--:|
| Three seeds carry passes over | 0% | 0.072 | 100% | 0.669 |
| Four sound seeds | 93% | 0.071 | 100% | 0.672 |
| Decisions of a paired t test on 200 tests of four sound seeds | 46 of 46 | | 0 of 46 | |

It was not kept, and no other rule can do better on the first without failing the second. Let each test pass with the chance 1/2, and let a second worker repeat a pass or else try again. A test then has 0, 1 or 2 passes with the chances
1/4, 1/4 and 1/2, and the true score is 0.5. Two honest seeds give the same records if 1/8, 1/2 and 3/8 of the tests pass with the chances 0, 1/2 and 1, and their true score is 0.625.
An interval that covers both is 0.125 wide for any number of tests. Only `trial` and `retry` separate them.

**The estimate from the records with a test of their own.** The choice may read only IDs, so it applies to every run in which one record's tests are a part of another's. Bias and standard deviation on 400 tests, in 400 runs, or 40 for the second row:

| Undeclared design | Today | Those records | Mean over attempts |
|---|--:|--:|--:|
| Failures retried twice, shards of 20 | +0.112 ± 0.021 | **+0.002** ± 0.024 | −0.090 ± 0.021 |
| The same, one test a worker | +0.108 ± 0.026 | +0.108 ± 0.026 | −0.093 ± 0.026 |
| The worst quarter of the shards rerun | +0.012 ± 0.024 | +0.012 ± 0.024 | −0.009 ± 0.023 |
| Half of the failures end their worker, and its shard of five runs again | +0.014 ± 0.024 | **+0.027** ± 0.026 | −0.009 ± 0.023 |
| Four sound seeds, of which three lack up to 19 tests | +0.001 ± 0.017 | +0.000 ± **0.025** | +0.000 ± 0.017 |

It fixes one of three designs. It doubles the bias where the short record is the first attempt, and discards three of four sound seeds. Choosing by the scores would separate these designs,
but that is the detection which this decision removed. It was not kept.

## Wrong guesses

A fuzzer over trials, retries, rosters and options found three bugs that the examples had missed. The rows of a metric are in arrival order, so the
choice among cloned records changed bits in about 1% of its runs. Two functions assumed that every record counts. It also found that [renaming workers moved a bound](bugs/unscored-workers-join-another-shard.md)
of runs that mix clones, ties and rosters. A tester found that the shortcut for met roster entries also counted unlisted workers as planned, and that `missing_score=0` turned a misspelled metric into zeros.

## Checks that changed

No bound on coverage changed. Widths are in the unit of each check.

| Check | Bound | Undeclared | Declared |
|---|--:|--:|--:|
| Seeds on ten tests | 1.5 | 1.58 | 1.14 |
| Zipf overlap | 1.3 | 1.34 | 1.17 |
| Log-normal scores | 1.45 | 1.48 | 1.15 |
| `test_reruns_of_random_tests_add_little_width` | 1.1 | 1.24 | Holds |
| Private failures beside replicas | 2 | 5.6 to 6.5, before p was a bound | Holds |
| `test_merged_record_with_more_tests_keeps_the_branches_of_its_parts` | 1.5 | 2.0 | Holds |
| `test_seeds_without_lineage_are_replicates` | Student's t | 2.3 times that | Holds with a roster |

Tests that expected the estimate of the first attempts now declare `retry`, or check that the interval contains it. Those that expected no warning of retries
on sound runs tested the detection, and were removed or now declare `trial`. Tags with 8 to 12 values are checked in `new_values_interval`.
Tied lists of repeats now enter pass@k slot by slot, and not as whole lists.
