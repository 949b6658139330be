"""The upper bound of long-tailed costs allows for groups that multiply them."""

import math

import numpy as np
import pytest
from scipy import stats

from calibration.one_sided import measure_design
from calibration.tail_designs import CostPairDesign
from forkline import compare, pool
from tests.pooling.scores.score_builders import build_record, name_scores

TEST_COUNT = 80


def pool_costs(rng, group_count, effect_stddev, grouping="forks"):
    """Return the result of log-normal costs whose groups have log-normal factors."""
    effects = rng.normal(0, effect_stddev, (group_count, 1))
    costs = rng.lognormal(effects, 1, (group_count, TEST_COUNT))
    if grouping == "clusters":
        tags = name_scores([{"repo": str(index // TEST_COUNT)} for index in range(costs.size)])
        record = build_record(0, name_scores(costs.ravel().tolist()), tags=tags)
        return pool([record], cluster_by="repo")
    rows = enumerate(costs.tolist())
    return pool(build_record(n, name_scores(row, TEST_COUNT * n), "s", f"f{n}") for n, row in rows)


@pytest.mark.parametrize("grouping", ["forks", "clusters"])
def test_costs_of_groups_with_multiplicative_effects_are_covered(grouping):
    rng, expected = np.random.default_rng(0), math.exp((1 + 0.8**2) / 2)

    intervals = [pool_costs(rng, 8, 0.8, grouping).interval for _ in range(600)]

    assert np.mean([item.lower <= expected <= item.upper for item in intervals]) >= 0.91


@pytest.mark.parametrize("grouping", ["forks", "clusters"])
def test_allowance_for_two_groups_is_not_extended(grouping):
    rng = np.random.default_rng(0)

    results = [pool_costs(rng, 2, 0, grouping) for _ in range(50)]

    ratios = [
        (item.interval.upper - item.estimate) / (item.estimate - item.interval.lower)
        for item in results
    ]
    assert np.median(ratios) < 2


def test_difference_covers_costs_that_are_noisier_in_one_run():
    miss_count, _ = measure_design(CostPairDesign(50, 1, (1, 0.3)), 300, seed=0)

    assert miss_count <= stats.binom.ppf(0.99, 300, 0.025)


def test_difference_covers_forks_that_multiply_the_costs_of_one_run():
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(150):
        test_costs = rng.lognormal(0, 0.8, 30) * rng.lognormal(0, 0.3, (2, 8, 30))
        test_costs[0] *= rng.lognormal(-0.32, 0.8, (8, 1))
        runs = (
            [build_record(n, name_scores(row), "s", f"f{n}") for n, row in enumerate(rows)]
            for rows in test_costs.tolist()
        )
        miss_count += compare(*runs).interval.upper < 0

    assert miss_count <= stats.binom.ppf(0.99, 150, 0.025)


def test_proportional_costs_have_no_excess_tail():
    costs = np.random.default_rng(0).lognormal(0, 1, 200)
    a, b = ([build_record(0, name_scores((x * costs).tolist()))] for x in (0.9, 1))

    comparison = compare(a, b)

    assert comparison.interval.upper < 0.7 * comparison.difference
