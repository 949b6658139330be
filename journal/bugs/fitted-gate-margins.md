# A gate passed where the filled run did not

**Found by** independent testers (models).

**How it showed.** For omitted tests, a gate's interval was narrower than the filled run's in 9 of 2,369 scored designs, by up to 0.28, and in 37 of
1,783 of means. Workers that omitted a fifth of their attempts on a shared suite gained 0.15. Missing workers were never in a fork of their own.

**Cause.** The margins were formulas with fitted factors. The methods have tests and switches that no formula follows, and they change.

**Fix.** `pooling/filling/` builds the filled records and pools them with the unchanged method. The command line, the library and the root of a
reduce call the same `FilledGate`. The formulas remain without their fitted factors, as a first stage that spares most polls the second.
With the second stage, no bound was short in 3,578 new designs of nine kinds, with both methods.

**What holds by construction** is that the gate covers each placement that it tries. For one missing worker or test in a run of up to 64 workers and
31,000 scores, these are all placements among the reported workers. Otherwise they are the extremes: the spread of groups is convex in the weight
that each gets, until a small fork saturates. For the placements between them that is an argument and a measurement, and no proof.

**Cost.** Gates download the runs that they fill, and a cluster's comparison scans both. With 5 of 40,000 workers missing, `check` takes 11 s and `compare` 39 s.
Three omitted tests of 1,000 move a bound by 0.007, where it was under 0.005, because one worker may have failed all three.

**Wrong guesses.** At first any missing worker could be a new fork. The methods measure the spread of forks with equal weights, so 5 missing workers
of 40,000 took a lower bound from 0.80 to 0.45. The first search also tried every position with each overlap at both ends, and took 125 s.

**Open**, each with a test in `tests/known_issues/test_untraced_gaps.py`:

- A small unreported fork, or another snapshot. The records are the same whether or not it exists, so a gate must allow for it always or never.
  Always gives the 0.45 above for every forked run that lacks a worker. A new fork therefore has at least half the workers of its smallest sibling.
  A missing worker always counts as the largest that reported, on tests of its own, with the worst scores. Only its effect as a fork is left out.
- An [omitted attempt](guessed-omitted-attempts.md) that nothing declares.
- A further record of a worker that has reported. The records equal those of a finished run. `--expected-tests` says which it is.

A gate also ignores the warning `informative_branch_size` of a filled run. Failures that are put into one fork make it the largest and the worst, so
the search itself would cause that warning.

**Test.** `tests/cli/test_filled_runs.py`, one of which changes the method, and `tests/cli/test_gate_fill_property.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules.

- Pending records: the test shows a lower bound of 0.83 for a true 0.6, and the argument holds.
- An unreported fork or snapshot: the tests show a gate's bound above the filled run's. Always allowing for it would fix that, so the case is open by
  a choice of width over this coverage.
