"""The interval allows for a long tail, a broken fork and a negative correlation."""

import numpy as np
import pytest

import forkline
from tests.pooling.means.coverage import (
    MIN_COVERAGE,
    draw_broken_forks,
    draw_opposed_comparison,
    measure_mean_coverage,
    summarize_rows,
)


@pytest.mark.parametrize(("sigma", "shape"), [(1.5, (1, 30)), (2, (1, 100)), (2, (20, 5))])
def test_few_lognormal_costs_are_covered(sigma: float, shape: tuple[int, int]) -> None:
    def draw_result(rng: np.random.Generator) -> forkline.Result:
        return forkline.pool(summarize_rows(rng.lognormal(0, sigma, shape)))

    assert measure_mean_coverage(draw_result, np.exp(sigma**2 / 2)) >= MIN_COVERAGE


def test_symmetric_scores_with_positive_means_get_no_long_tail() -> None:
    rng = np.random.default_rng(0)
    shared = np.tile(rng.normal(0.4, 1, 180), (200, 1))
    rows = np.c_[shared, rng.normal(0.4, 1, (200, 20))]

    result = forkline.pool(summarize_rows(rows, shared_count=180))

    assert result.interval.upper - result.estimate < 1.15 * 1.96 * 0.0671


@pytest.mark.parametrize("pass_rate", [1, 0.98])
def test_distribution_free_interval_covers_rarely_broken_forks(pass_rate: float) -> None:
    coverage = measure_mean_coverage(
        lambda rng: draw_broken_forks(rng, pass_rate), 0.9 * pass_rate, "distribution_free_interval"
    )

    assert coverage >= MIN_COVERAGE


def test_gate_can_choose_the_distribution_free_interval() -> None:
    records, baseline = (summarize_rows(np.tile(np.arange(200) >= n, (8, 1))) for n in (20, 50))
    decisions = [
        forkline.evaluate_gate(*runs, at_least=bound, distribution_free=is_chosen).decision
        for runs, bound in (([records], 0.7), ([records, baseline], -0.1))
        for is_chosen in (False, True)
    ]

    assert decisions == ["pass", "inconclusive"] * 2


@pytest.mark.parametrize("unit", [1, 100])
@pytest.mark.parametrize("shape", [(10, 20), (8, 200), (16, 50), (40, 100)])
def test_scattered_failures_do_not_raise_the_lower_bound(shape: tuple[int, int], unit: int) -> None:
    ranks = np.arange(shape[0] * shape[1]).reshape(shape[::-1]).T

    bounds = [
        forkline.pool(
            summarize_rows(unit * (ranks >= count)), score_range=(0, unit) if unit > 1 else None
        ).interval.lower
        for count in range(6)
    ]

    assert bounds == sorted(bounds, reverse=True)


@pytest.mark.parametrize(("branch_depth", "count"), [(None, 4), (0, 400)])
def test_run_without_a_failure_has_the_bound_of_its_branches(
    branch_depth: int | None, count: int
) -> None:
    result = forkline.pool(summarize_rows(np.ones((4, 100))), branch_depth=branch_depth)

    assert result.interval.lower == pytest.approx(0.025 ** (1 / count), abs=0.01)


@pytest.mark.parametrize("shard_count", [1, 20])
def test_difference_of_negatively_correlated_shards_is_covered(shard_count: int) -> None:
    assert (
        measure_mean_coverage(lambda rng: draw_opposed_comparison(rng, shard_count), 0)
        >= MIN_COVERAGE
    )


@pytest.mark.parametrize("ceiling", [0.9, 100])
def test_distribution_free_interval_covers_broken_forks_at_any_ceiling(ceiling: float) -> None:
    def draw_result(rng: np.random.Generator) -> forkline.Result:
        rows = np.full(50, ceiling) * (rng.random((16, 1)) > 0.1)
        return forkline.pool(summarize_rows(rows), score_range=(0, ceiling))

    assert (
        measure_mean_coverage(draw_result, 0.9 * ceiling, "distribution_free_interval")
        >= MIN_COVERAGE
    )


@pytest.mark.parametrize("counts", [(18, 6, 6), (30, 10, 10), (80, 10, 10)])
def test_mean_of_grades_has_the_upper_bound_of_their_range(counts: tuple[int, ...]) -> None:
    records = summarize_rows(np.repeat([0, 0.5, 1], counts)[None])

    expected = forkline.pool(records, score_range=(0, 1)).interval.upper

    assert forkline.pool(records).interval.upper == pytest.approx(expected, rel=0.01)
