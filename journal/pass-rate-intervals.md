# Intervals of pass@k and pass^k

## Effects of forks

The forks' term of a rate was that of the pass rate, times the ratio of the tests' spreads. But an effect moves a rate by its derivative. If 30% of the tests are
unsolvable and the rest near 0.96, that ratio is about 1 and the derivative of pass^8 about 6. Misses of the worse bound, in 300 to 600 runs with probit effects of 0.4 or 0.5:

| Design | Ratio of the spreads | Measured, or the derivative | Also the skewness of the tests that vary |
|---|--:|--:|--:|
| 10 forks with their own tests, pass^8 | 12% | 4.0% | 3.3% |
| 8 forked trials, pass^4 | 12% | 5.8% | 1.3% |
| 16 forked trials, pass^8 | 17% or more | 4.3% | 2.0% |

Forks with their own tests have rates of their own, so their spread is measured, as that of clusters was. The derivative would not do for them: it would also
multiply the chance part of their spread, which comes from the unsolvable tests. For trials it multiplies only the variance above the noise.

The last column cost those designs 2% to 24% of width, and designs with normal test difficulties at most 2%.

Not built: the derivative alone where it is below the ratio. pass@4 near 1 is 2.2 times as wide as an exact interval, but the derivative is for logits,
and probit effects move the most extreme tests further.

## Differences

A gate combined the two runs' intervals in quadrature. That ignored the pairing. It also added the two shifts for missing scores in quadrature, although they are biases:
equal models with 8% of nulls each, which hid opposite scores, passed in 23% of runs with 500 tests and in 97% with 3,000.

| Option | Why not |
|---|---|
| A matrix for each rate, through the whole paired method | Up to 84 fits in every comparison |
| The correlation of the rates, in the quadrature | Equal outcomes would leave almost no margin, and the shifts would stay in quadrature |
| **Each test's rates in the run's summary, and one query for the sums of all differences** | |

On the six pairs of τ²-bench's four models, the interval of pass^4 now equals that of a comparison of each test's outcome, to three decimals.

If attempts may be copies or retries, a run's interval reaches a limit such as p^k. Such runs are not paired, and their margins add in full.

## Strata

With `stratify_by`, no cluster's rate was measured. Repositories with equal pass rates and unequal flakiness then made a bound of pass^4 miss in up to 21% of runs.
Raw rates would count the differences between strata as effects, so each group's rate is taken less the rates of its strata. The same designs now miss in at most 2.8%.
