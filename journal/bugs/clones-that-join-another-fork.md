# Means: clones that joined another fork narrowed the interval

**Found** as a [recorded limit](../bounds-of-means.md#clones-of-whole-forks).

**Symptom.** Eight forks ran five pass/fail shards, and each record had one clone in another fork. The width fell to as little as 0.51, and a bound missed in 4% of 200 runs.

**Cause.** Each tie could be chance, and clones counted as such only if they were in about half of the forks. The [proof](../copies-of-means.md#why-no-method-meets-the-rule-for-every-placement) excludes a rule for every placement, but not one for this.

**Fix.** Chance gives any counts of equal records, and m clones of each give multiples of m + 1. If 90% of ten or more distinct records have such a count, the workers are also grouped by their means.
In 300 runs of each of eight designs with 6 to 16 forks, the lowest ratio of widths is then 0.86 to 1.05, and no bound misses in over 0.7%.

**Cost.** Such runs are 1.2 to 1.4 times as wide as their originals. Three sound designs with chance ties did not change.

**What failed.** The rule first also took clones in a fork of their own, which other hypotheses handle exactly, and made them 1.27 times as wide.

**Open.** Clones of half of the records leave odd and even counts, as chance does. The width falls to 0.6 with eight forks, and to 0.33 with three. In 300 runs each of three designs with 8 or 16 forks, no bound missed in over 2.3%.
With three forks one missed in 5.3%, as it did in those runs without the clones.

**Tests.** `tests/pooling/means/test_copies.py`, and `tests/known_issues/test_undeclared_means.py` for what is open.
