# Workers that share most tests

Small variations of the main design, in which workers share 90% of their tests, gave intervals that missed in up to every run. These entries have the causes, the fixes and the failed attempts:

- [Private tests decided the weights](bugs/private-tests-decide-the-weights.md)
- [A re-executed shard counted twice](bugs/reexecuted-shard-counts-twice.md)
- [A shard of sampled tests counted several times](bugs/sampled-shard-counts-several-times.md)
- [A re-execution in another fork was a further worker](bugs/reexecution-in-another-fork.md)
- [Unequal executions counted several times](bugs/unequal-executions-count-several-times.md)
- [An interrupted re-execution of sampled tests counted twice](bugs/interrupted-sampled-shard-counts-twice.md)
- [Forks that lacked some tests lost their weight](bugs/forks-that-lack-tests-lose-weight.md)
- [A few omitted tests widened the interval](bugs/random-omissions-widen-means.md)
- [Repeats counted as further tests](bugs/repeats-within-a-mean-add-precision.md)
- [Flat lists hid overlapping prompts](bugs/overlapping-prompts-in-flat-lists.md)
- [Test names changed the interval](bugs/test-names-changed-the-interval.md)
- [Declared copies and retries of means](bugs/declared-copies-and-retries-of-means.md)
- [Flat lists hid prompts](bugs/flat-lists-hide-prompts.md)
- [Observations diluted flat lists](bugs/observations-dilute-flat-lists.md)

This one has the measurements, from `python -m calibration.shared_tests`. *Misses* are the percentage of the worse bound, and widths are medians. *Before* is 0.5.0, with 200 or 300 runs.
*After* has 400 runs with the seed 7, which no fix had seen, and precedes the rules for interrupted scored executions, sampled shards and other forks. `scores_*` have per-test scores, and `flat_*` and `list_*` flat lists.

## Designs that missed in 6% or more

| Design | Misses before | After | Width before | After |
|---|--:|--:|--:|--:|
| `private_3` | 95.0 | 2.8 | 0.396 | 0.336 |
| `private_minus_6` | 76.3 | 1.8 | 0.55 | 0.354 |
| `private_weak` | 9.7 | 2.0 | 0.365 | 0.329 |
| `private_wide_weak` | 6.3 | 0.0 | 0.425 | 0.503 |
| `private_16_workers` | 47.3 | 2.0 | 0.702 | 0.605 |
| `private_no_forks` | 83.7 | 1.2 | 0.509 | 0.341 |
| `private_by_fork` | 35.7 | 2.2 | 0.636 | 0.51 |
| `private_pass_fail` | 74.0 | 0.5 | 0.2 | 0.161 |
| `private_beside_pool` | 98.0 | 3.8 | 0.363 | 0.334 |
| `private_beside_fork_pools` | 100.0 | 3.2 | 0.192 | 0.174 |
| `private_for_shared` | 96.0 | 0.0 | 0.692 | 1.93 |
| `shared` | 46.7 | 0.0 | 1.73 | 2.17 |
| `shared_only` | 44.0 | 0.0 | 2.43 | 4.68 |
| `fork_tests` | 38.3 | 1.8 | 0.642 | 0.552 |
| `reexecuted_and_private` | 77.0 | 1.0 | 0.612 | 0.376 |
| `scores_private_3` | 22.0 | 3.8 | 0.203 | 0.271 |
| `scores_private_minus_6` | 68.0 | 2.0 | 0.205 | 0.338 |
| `scores_private_often_0` | 95.3 | 1.8 | 0.299 | 0.574 |
| `scores_private_weak` | 7.3 | 3.2 | 0.213 | 0.232 |
| `scores_private_16_workers` | 6.3 | 2.2 | 0.543 | 0.62 |
| `scores_private_no_forks` | 64.7 | 1.8 | 0.191 | 0.304 |
| `scores_private_by_fork` | 11.3 | 3.0 | 0.415 | 0.515 |
| `scores_private_pass_fail` | 54.0 | 1.5 | 0.0775 | 0.117 |
| `scores_private_beside_pool` | 60.0 | 2.8 | 0.201 | 0.308 |
| `scores_private_beside_fork_pools` | 59.0 | 3.2 | 0.135 | 0.22 |
| `scores_private_for_shared` | 70.7 | 1.2 | 0.211 | 0.343 |
| `flat_private` | 81.0 | 2.0 | 0.524 | 0.359 |
| `flat_reexecuted` | 100.0 | 2.0 | 0.473 | 0.338 |
| `flat_reexecuted_with_prompts` | 99.3 | 0.0 | 0.461 | 1.18 |
| `list_setup` | 17.5 | 1.8 | 0.249 | 0.557 |
| `list_sibling_observations` | 22.0 | 1.8 | 0.213 | 0.556 |
| `list_repeats` | 18.5 | 1.8 | 0.244 | 0.556 |
| `list_repeats_few_observations` | 14.0 | 1.8 | 0.285 | 0.556 |
| `list_prompts_in_pool` | 15.0 | 2.8 | 0.205 | 0.458 |
| `list_many_prompts` | 19.5 | 2.0 | 0.1 | 0.225 |
| `list_main_prompt` | 27.0 | 0.8 | 0.192 | 4.87 |
| `list_optional_prompt` | 27.5 | 1.8 | 0.174 | 0.517 |

Of all 103 designs, 10 have a worse bound above 3.5%, where the standard error is 0.8. The highest is `scores_sound`, with 4.8%; 1,200 further runs gave 2.8% and 2.5%.
The designs in which the number of *shared* tests follows the score cover, but are very wide: the later tests of a suite then look like a cluster with an effect.

## Sound designs

| Design | Misses before | After | Width before | After |
|---|--:|--:|--:|--:|
| `sound` | 2.0 | 3.0 | 0.321 | 0.32 |
| `sound_without_effects` | 2.3 | 3.8 | 0.263 | 0.263 |
| `sound_private` | 1.3 | 2.8 | 0.35 | 0.322 |
| `sound_private_without_effects` | 2.3 | 3.0 | 0.259 | 0.263 |
| `sound_pool` | 2.0 | 1.8 | 0.314 | 0.326 |
| `sound_reexecuted` | 4.0 | 2.8 | 0.331 | 0.321 |
| `scores_sound` | 4.3 | 4.8 | 0.2 | 0.195 |
| `scores_sound_without_effects` | 2.3 | 1.5 | 0.0793 | 0.0796 |
| `scores_sound_private` | 3.3 | 1.5 | 0.201 | 0.213 |
| `scores_sound_private_without_effects` | 2.3 | 1.0 | 0.0787 | 0.0857 |
| `scores_sound_pool` | 1.7 | 2.2 | 0.195 | 0.2 |
| `scores_sound_reexecuted` | 3.3 | 2.8 | 0.207 | 0.208 |
| `kind_sound_pool` | 2.0 | 2.5 | 0.2 | 0.209 |
| `list_sound_pool` | 2.0 | 1.8 | 0.204 | 0.212 |
| `kind_sound_large_pool` | 2.0 | 2.2 | 0.13 | 0.135 |
| `list_sound_large_pool` | 1.0 | 0.2 | 0.168 | 0.175 |
| `kind_sound_prompts` | 3.0 | 2.2 | 0.166 | 0.166 |
| `list_sound_prompts` | 3.0 | 2.2 | 0.168 | 0.171 |
| `kind_sound_observations` | 3.5 | 4.2 | 0.266 | 0.266 |
| `list_sound_observations` | 3.5 | 3.0 | 0.267 | 0.28 |
| `kind_sound_half_shared` | 2.5 | 3.0 | 0.2 | 0.2 |
| `list_sound_half_shared` | 2.5 | 0.5 | 0.201 | 0.28 |
| `kind_sound_setup` | 0.0 | 0.0 | 0.0948 | 0.095 |
| `list_sound_setup` | 0.0 | 0.0 | 0.1 | 0.28 |

Only diluted flat lists pay much, and by kind they have their earlier width. Of the 131 named scenarios below full size, two became over 1.5% wider in 200 runs: `near_clones` and
`jittered_near_clones`, from 1.0 to 1.16 and 1.15 times the oracle's width. Their near-clones cannot be told from workers that share a few tests, so the interval covers equal weights for them.
Very uneven groups with strong worker effects, as flat lists, went from 1.38 to 1.64.

## Random designs

Two sets were drawn after the fixes, with 200 runs of each design. Each found one gap, which was then closed, so neither is an independent check of the final code.

| Seeds | Designs | Worse bound above 4% | After the further fix |
|---|--:|---|---|
| 100 to 159 | 60 | 151, with 10.5%: a main prompt beside rare tests. 122, with 7.5% | 0.8% of 400 runs. For 122, 5.5% of 400 with the same seed, and 2.6% of 1,000 with another |
| 1000 to 1049 | 50 | 1037, with 15.5%: interrupted scored executions | 2.0% of 400 runs |

A third set, 5000 to 5035 with `--irregular`, had 400 runs of each design, after the fixes for unequal executions, repeats and overlapping prompts. In 33 designs, no bound missed in over 3.2%.
Designs 5011 and 5014 missed in about 5%, and now do in 3.0% and 1.3%. Design 5020 still misses in 13%; see [the entry on repeats](bugs/repeats-within-a-mean-add-precision.md).

Those fixes left the median width of six sound designs above unchanged, in 100 runs each. `list_sound_setup` went from 0.28 to 0.83, because its 20 setup IDs may be tests with ten repeats.
`list_sound_half_shared` may have two repeats in the same way, and was not measured with the final rule. By kind, neither has repeats.

## 40,000 workers

Each design has 600 runs, so 3.5% and 6% are 3.3 standard errors apart. Means draw their evidence anew for every 100 runs. Scores take seconds to generate, so they are measured
only with ten tests for each worker, in the second table. In one run of `scores_private_3`, the width went from 0.012 to 0.088.

| Design | Lower too high | Upper too low | Width |
|---|--:|--:|--:|
| `private_minus_6` | 1.0 | 3.0 | 0.294 |
| `reexecuted_and_private` | 2.7 | 1.0 | 0.291 |
| `list_prompts_beside_core` | 2.3 | 2.3 | 0.449 |
| `list_repeats` | 1.5 | 2.3 | 0.554 |
| `list_main_prompt` | 0.5 | 0.3 | 4.56 |

The design of scores has 64 forks, and was measured before the rules for sampled tests and small forks. Means with unequal executions are not measured: their runs did not finish in 28 minutes.

| Design | Runs | Lower too high | Upper too low |
|---|--:|--:|--:|
| `scores_few_tests_unequal` | 606 | 2.0 | 0.0 |
| `list_sample_precisions_observations` | 1200 | 1.7 | 2.0 |
| `list_overlapping_weak_prompts` | 500 | 1.4 | 2.0 |

These are the CPU seconds to pool 40,000 indexed records of 100 to 200 tests, as the least of three repeats on a busy machine. Indexing takes 0.2 to 1.3 s, as before.

| Design | Before | After |
|---|--:|--:|
| `sound` | 0.04 | 0.05 |
| `private_3` | 0.05 | 0.07 |
| `reexecuted_25` | 0.10 | 0.12 |
| `kind_prompts_beside_core` | 0.29 | 0.32 |
| `list_prompts_beside_core` | 0.43 | 1.12 |
| `list_prompts_in_large_pool` | 0.48 | 1.31 |
| `scores_sound` | 0.22 | 0.25 |
| `scores_private_3`, without the two queries for interrupted executions | 0.21 | 0.31 |

Linking the executions of means then took the fit of `private_3` from 0.06 to 0.12 s, that of `reexecuted_unequally` from 0.41 to 1.21 s, and that of `reexecuted_part_of_sample` from 0.40 to 1.02 s.
