"""Pairing cancels the noise of the tests, and keeps fork effects that are far below that noise."""

import math

import numpy as np
import pytest
from scipy import stats

import forkline
from tests.pooling.means.builders import RecordDict, build_record, get_half_width, list_ids

CORRELATION, FORK_COUNT = 0.997, 25


def draw_runs(rng: np.random.Generator, is_crossed: bool) -> tuple[list[list[RecordDict]], float]:
    """Return two runs on 1,000 shards, and the margin of a t test on the forks' differences."""
    shard_means = rng.normal(0, math.sqrt(CORRELATION / 10), 1000)
    indexes = np.arange(1000)
    all_forks = indexes % FORK_COUNT, indexes // 40 if is_crossed else indexes % FORK_COUNT
    means = [
        rng.normal(shard_means, math.sqrt((1 - CORRELATION) / 10))
        + rng.normal(0, 0.015, FORK_COUNT)[forks]
        for forks in all_forks
    ]
    runs = [
        [
            build_record(f"w{n}", mean, 10, lineage=[side, f"f{forks[n]}"], sample_count=10)
            | {"evidence": {"test_case": list_ids(f"shard{n}", 10)}}
            for n, mean in enumerate(row)
        ]
        for side, row, forks in zip("ab", means, all_forks, strict=True)
    ]
    errors = [stats.sem(np.bincount(forks, means[0] - means[1]) / 40) for forks in all_forks]
    return runs, stats.t.ppf(0.975, FORK_COUNT - 1) * math.hypot(*errors[: 1 + is_crossed])


@pytest.mark.parametrize("is_crossed", [False, True])
def test_comparison_of_nearly_equal_models_keeps_weak_fork_effects(is_crossed: bool) -> None:
    rng, ratios = np.random.default_rng(0), []
    for _ in range(12):
        runs, exact_margin = draw_runs(rng, is_crossed)
        ratios.append(get_half_width(forkline.compare(*runs)) / exact_margin)

    assert 0.9 < min(ratios) < 1.3


def test_swapping_the_runs_mirrors_the_interval() -> None:
    rng = np.random.default_rng(0)
    for _ in range(4):
        a, b = draw_runs(rng, is_crossed=True)[0]

        assert forkline.compare(a, b).interval.lower == pytest.approx(
            -forkline.compare(b, a).interval.upper
        )
