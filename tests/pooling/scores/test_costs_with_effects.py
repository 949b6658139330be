"""The upper bound of long-tailed costs allows for groups that multiply them."""

import math

import numpy as np
import pytest

from forkline import pool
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
