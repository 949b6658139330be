# Renaming tests changed the figures of a run with clones

**Found by** an independent tester (a model).

**Symptom.** Renaming tests, evidence IDs and tags changed 39 of 1,283 random runs, some by several times the width.

**Cause.** Only a few readings of copies are fitted. Where clones tied in every statistic, a hash of their evidence IDs chose the original, and so
decided which records one worker averages. Such hashes, or fingerprints of scores in the order of their tests' names, also ordered the sets of a factor,
the references for carried passes and the signs of Hutchinson's probes.

**Fix.** `tie_breaks.py` ranks the records by a graph without names, in which they are joined to their workers, forks and IDs. For scores, an edge to
a test has the score, and a test is joined to its tags' values. Up to three rounds first hash each record's neighbors in the partitions. The root
fetches the edges of the records that still tie, and `canonical_order.py` orders them by individualization and refinement. Names then only choose
among records that a symmetry of the run exchanges, and every such choice has the same figures.

In 1,000 random runs that were built to have ties, a quarter of them also in a comparison, renaming IDs and tag values changed the figures
of 187 as means and of 157 as scores. It now changes no run's estimate or interval. The digest of `forkline-scores/3`, which is unreleased, changed:
15 of its 30 runs have other bounds, and all 15 had depended on names.

**Limits.** An order without names for every graph is a canonical labeling, for which no polynomial algorithm is known. The search therefore does not backtrack,
and it fetches at most 65,536 edges, 16,383 holder sets of one kind, or the 2²⁰ IDs of scored records. Hashes of IDs still order what ties beyond that,
such as tens of thousands of workers that pass everything.

**Cost.** Nothing unless a tie matters. CPU time of a result for 10,500 records of 100 pass/fail tests, on a loaded machine:

| Run | Before | Now |
|---|--:|--:|
| Scores with 5% re-executions | 52 ms, 9 rounds | 50 ms, 9 rounds |
| Scores on one suite | 109 ms, 12 rounds | 110 ms, 13 rounds |
| Means with 5% clones | 28 ms, 9 rounds | 45 ms, 13 rounds |

**Wrong guesses.** Leaving the hashes out fixed only 9 of 15 runs, because record IDs then broke the ties. Symmetric weights among tied candidates
were not built: a reading is a set of whole records, and n cloned shards have 2ⁿ of them. Ranking the rows of a comparison's union made
workers' names matter, because a record of both runs is one row. It now ranks evidence sets.

## Comparisons

Each run was ranked alone, so names ordered the records that only the other run distinguishes. A comparison now fits a run with such ties a second time,
ranked by one graph of both runs. Its results `a` and `b` keep their bits. For means, the second fit gives the covariance. For scores, it gives the readings
of the difference, except that the estimate keeps its rule for attempts, so that the difference agrees with both results.

Renaming changed 7 of 1,200 comparisons of random runs, and 19 of 50 of a cloned run that passes everything. It now changes none.
The second fit runs only if ties were ranked: an offline comparison of 4,200 means with 5% clones took 0.50 s of CPU time, from 0.33 s.

A first version ranked run A before run B, so swapping the runs could have changed the choice. Each run now leads one ranking, and means use the lower covariance.

One of the seven was a run's own interval, which an independent tester (a model) also changed by renaming workers. The bound on common IDs took the first of two equally central units. It now takes the most deviating and heaviest,
and the lowest bound of up to 16 that still tie.

## pass@k

For each test, its hash chose one of a worker's re-executions as the attempt. Three workers with two records on 50 tests had a pass@2 from 0.61 to 0.69.
The rate is now the expectation over all choices among the records with the most scores for the test. The subsets of k of h passes are the coefficient of xᵏ in (1 + x)ʰ,
and the expectation of that polynomial is a product over workers. It costs O(k) for each score on which re-executions differ. The digest changed again:
19 of its 30 runs have other pass rates.

**Tests.** `tests/pooling/test_name_independence.py`, `test_renamed_tests.py` and `test_canonical_order.py`.
