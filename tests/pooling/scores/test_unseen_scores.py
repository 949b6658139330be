"""The interval allows for a broken fork, and for a long tail, that the run happened to miss."""

import numpy as np
import pytest
from scipy import stats

from forkline import compare, pool
from tests.pooling.scores.score_builders import build_record, name_scores


@pytest.mark.parametrize("depth", [0, 1, 2])
@pytest.mark.parametrize(("count", "field"), [(7, "interval"), (16, "distribution_free_interval")])
def test_no_failure_in_few_branches_is_as_certain_as_that_many_tests(depth, count, field):
    records = [
        build_record(n, name_scores([1] * 50, 50 * n), *["s", f"f{n}"][:depth])
        for n in range(count)
    ]

    result, as_shards = pool(records), pool(records, branch_depth=0)

    expected = stats.binomtest(count, count).proportion_ci().low
    assert getattr(result, field).lower == pytest.approx(expected, abs=1e-4)
    assert as_shards.interval.lower == pytest.approx(expected ** (1 / 50))


def test_interval_covers_the_mean_of_few_log_normal_costs():
    runs = np.random.default_rng(0).lognormal(0, 1.5, (600, 30)).tolist()
    intervals = [pool([build_record(0, name_scores(costs))]).interval for costs in runs]
    assert np.mean([item.lower < np.exp(1.5**2 / 2) < item.upper for item in intervals]) >= 0.92


@pytest.mark.parametrize("is_inverted", [False, True])
@pytest.mark.parametrize("options", [{}, {"cluster_by": "repo", "branch_depth": 0}])
@pytest.mark.parametrize("depth", [0, 2])
def test_comparison_allows_for_an_unseen_group_that_fails_whole(depth, options, is_inverted):
    def build_run(failure_count):
        values = [(test >= failure_count) != is_inverted for test in range(200)]
        return [
            build_record(n, name_scores(values, 200 * n), *["s", f"f{n}"][:depth], tags=tags)
            for n in range(6)
            for tags in [name_scores([{"repo": str(n)}] * 200, 200 * n)]
        ]

    assert compare(build_run(0), build_run(6), **options).verdict == "inconclusive"
    assert compare(build_run(6), build_run(0), **options).verdict == "inconclusive"
    assert compare(build_run(20), build_run(26), **options).verdict != "inconclusive"
