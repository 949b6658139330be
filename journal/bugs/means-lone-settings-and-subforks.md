# Means: one worker's prompt, and weakly selected subforks, were ignored

**Found by** an independent tester (a model).

**Cause.** An ID that nearly all workers hold counted as common, unless two of the others shared another. Equal weights for
sibling forks were covered only after a t test, which small forks are too noisy to pass.

**Fix.** Such an ID is a factor if a worker has another setting in its place. A worker that only lacks it changes nothing. Uneven
forks get the rule of [scores-selected-subforks.md](scores-selected-subforks.md), with sizes in samples, so that unequal precisions
and discounts do not start it: with discounted sizes, an evenly forked run became 4.5 times as wide. A shard's further prompts count as they do for per-test scores.

| Design, 300 trials | Coverage before | After |
|---|--:|--:|
| One of 60 workers has a second prompt | 22.7% | 98.0% |
| 16 variants: 12 to 300 workers, σ from 0.1 to 1.5, models, observations, flat lists | 9.3% to 79.3% | 96.3% to 99.0% |
| The best of 8 subforks gets 20 workers, σ = 0.05 | 39.7% | 98.3% |
| Four variants of sizes and σ | 59.3% to 90.7% | 96.7% to 99.3% |

**Cost.** A second prompt without an effect takes the width from 0.22 to 2.87, and `fixed_kinds` gives 0.13. Subforks that are as
uneven without selection go from 0.092 to 0.134.

**Wrong guess.** Applying the rule to branches whose weights are already leveled made `uneven_no_effect` 1.6 times as wide. Without
it, twelve designs in which the best branches get the most workers cover 92.5% to 100% of 200 trials.

**Test.** `tests/pooling/means/test_coverage.py`.
