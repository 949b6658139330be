"""Recognizes workers that sample their tests, by the number of workers or trials on each test.

Shards give every test a planned number, of which losses remove a small share. Independent samples
give it a binomial number, so a test with few attempts lacks none. No score is read.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

# Shards that have lost a share s of their attempts have about s times the variance of samples.
_MIN_VARIANCE_RATIO = 0.2
_MIN_SAMPLED_VARIANCE_RATIO = 0.5  # for a waiver, which lossy shards must not get
_MAX_VARIANCE_Z_SCORE = 3.0


def _sum_variances(
    groups: Collection[Mapping[int, int]], holder_count: int
) -> tuple[float, float, int]:
    """Return the sum of squares within `groups`, its binomial expectation, and its freedom.

    Each group has the number of tests by how many of `holder_count` workers or trials hold them.
    """
    observed, expected, freedom = 0.0, 0.0, 0
    for group in groups:
        if (test_count := sum(group.values())) > 1:
            mean = sum(value * count for value, count in group.items()) / test_count
            observed += math.fsum((value - mean) ** 2 * count for value, count in group.items())
            expected += (test_count - 1) * mean * max(0.0, 1 - mean / holder_count)
            freedom += test_count - 1
    return observed, expected, freedom


def varies_from_other_run(
    common: Sequence[tuple[int, int, int]], other_counts: Mapping[int, int], holder_count: int
) -> bool:
    """Return whether tests that have equal counts in another run have varied ones in this run.

    `common` has rows of this run's count, the other's, and the number of such tests.
    `other_counts` has the other run's tests by their count, including those that this run lacks.
    """
    groups = defaultdict[int, Counter[int]](Counter)
    for count, other_count, test_count in common:
        groups[other_count][count] += test_count
    for other_count, test_count in other_counts.items():
        groups[other_count][0] = max(0, test_count - groups[other_count].total())
    observed, expected, _ = _sum_variances([groups[x] for x in other_counts], holder_count)
    return observed >= _MIN_VARIANCE_RATIO * expected > 0


def varies_like_samples(counts: Mapping[int, int], holder_count: int) -> bool:
    """Return whether `counts`, the tests by their holders, vary more than half-lost shards do."""
    observed, expected, _ = _sum_variances([counts], holder_count)
    return observed >= _MIN_SAMPLED_VARIANCE_RATIO * expected > 0


def has_binomial_counts(counts: Mapping[int, int], holder_count: int) -> bool:
    """Return whether `counts`, the tests of a suite by their holders, vary as samples would."""
    observed, expected, freedom = _sum_variances([counts], holder_count)
    if not expected:
        return False
    variance = 2 / (9 * freedom)  # of the ratio's cube root, by Wilson and Hilferty
    deviation = math.cbrt(observed / expected) - (1 - variance)
    return abs(deviation) <= _MAX_VARIANCE_Z_SCORE * math.sqrt(variance)


def has_collisions_of_samples(
    counts: Mapping[int, int], trial_count: int, worker_count: int, holder_ratio: float
) -> bool:
    """Return whether the workers of one trial repeat its tests at least half as often as samples.

    `counts` has the tests by their trials. `holder_ratio` is the average number of workers with
    one test in one trial, which is 1 for shards however many are lost.
    """
    if not 1 < trial_count < worker_count:
        return False
    cell_count = sum(value * count for value, count in counts.items())
    pair_count = sum(value * (value - 1) * count for value, count in counts.items())
    if not (coverage := pair_count / cell_count / (trial_count - 1)):  # of the tests, by one trial
        return False
    coverage = min(coverage, 1 - 1 / cell_count)
    workers_per_trial = worker_count / trial_count
    expected_ratio = workers_per_trial * (1 - (1 - coverage) ** (1 / workers_per_trial)) / coverage
    return bool(2 * (holder_ratio - 1) >= expected_ratio - 1)
