# A ranking and a trend mixed estimands

**Found by** an independent tester (a model).

**How it showed.** One of three runs had `stratify_by`. It was ranked first, although `compare` found the third better.
`trend --check` passed 0.560, 0.525, 0.485.

**Cause.** Each pair took the options of its own two runs. The ranking inferred verdicts from such pairs, and the trend
summed their differences.

**Fix.** `prepare_runs` resolves the options over all runs, as `compare` does for two, and every gate gets them. A run
that is refused only with the options of another is an error, because excluding it would let one declaration decide the
winner. A ranking now compares every pair, since an inferred verdict also skipped the refusals of its pair.

**Cost.** A ranking always makes n(n - 1)/2 comparisons, as it did for tied runs. A trend compares each checkpoint with
its neighbours and the largest run, so it can still miss a refusal between two other checkpoints.

**Test.** `tests/cli/test_analysis_routes.py`, and
`test_options_that_compare_refuses_are_refused_across_a_run_without_any` in
`tests/cli/commands/test_analysis_commands.py`.
