# Gaps that no record shows

**Found by** independent testers (models). Each has an expected failure in `tests/known_issues/`, and none is fixed: a sound input has the same records
and options, so a rule that covers the gap also applies to that input.

| Gap | The sound input with the same records | What covering it would cost that input |
|---|---|---|
| A missing worker has a fork or snapshot of its own | It is in a reported fork | Ten forks at 0.80 lack one of 1,000 workers. The lower bound is 0.756. It would be 0.521 with a further fork, and 0 with a further snapshot |
| An open run will send a trial that no record has named | It plans only the named trials | No run with `trial` could stop early without a roster |
| Passes arrive first under `--assume-random-order` | A better model in random order | The option could decide nothing before the run does without it |
| Costs near 0.08 are refused under `--at-most 5` | A rate of 8%, with 5 meant as a percentage | Accepting the costs would pass that rate |

A roster that lists tests and lineages resolves the first two, and `--score-range` the last.

**A failed attempt.** With `--expected-tests`, equal workers with shared and private tests lack attempts, which also affects a trend whose run lacks one test.
Taking such workers as complete cut the wide checks of 411 random designs from 272 to 233. But `test_workers_that_omit_the_same_failures_gain_nothing` has
those very records, and its lower bound rose from under 0.55 to 0.98. `--expected-worker-tests` tells the two apart.
