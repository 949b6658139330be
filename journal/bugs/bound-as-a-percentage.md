# A rate of 0.3 passed `--at-most 2`

**Found by** an independent tester (a model).

**How it showed.** Without a known range, a bound that was meant as 2% passed.

**Cause.** The gate refused only a bound whose hundredth was near the interval.

**Fix.** It also refuses one whose two readings lie on different sides of the interval's bound.

**Cost.** A latency of 0.8 with `--at-most 2` needs `--score-range`.

**Test.** `test_bound_that_fits_only_as_a_percentage_needs_a_range` in `tests/cli/commands/test_gate_bounds.py`.
