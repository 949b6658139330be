# Scores of very different magnitudes gave an infinite interval

**Found by** an independent tester (a model).

**Symptom.** Five records with the scores -1, 1 and 1e-200 sealed with `null` bounds. Comparisons did the same.

**Cause.** Each grouping has a unit from its own spread, and other groupings' variances were converted to the unit of the
branches. Where the branches' means cancelled, the ratio's square overflowed.

**Fix.** Fits are combined in the largest of their units (`SampleFit.convert_unit`). Units are powers of two, so this is
exact. A unit also exceeds the rounding error of a mean, which a fuzzer showed to overflow the fixed-point sums of equal scores.

**Cost.** None.

**Test.** `test_scores_of_very_different_magnitudes_have_finite_intervals`.
