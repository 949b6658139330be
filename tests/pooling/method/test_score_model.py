"""The score model that a result names, and the variances that follow from it."""

from collections.abc import Callable, Sequence

import numpy as np
import pytest
from scipy import stats

import forkline
from tests.pooling.method.builders import Z_95, RecordDict, build_record, get_half_width

SAMPLE_COUNT = 50
PASS_COUNTS = (44, 46, 45, 47, 43, 48, 45, 42, 50, 41)
Formula = Callable[[int], float]


def compute_smoothed_variance(pass_count: int, pseudo_count: float) -> float:
    rate = (pass_count + pseudo_count) / (SAMPLE_COUNT + 2 * pseudo_count)
    return rate * (1 - rate)


PRECISION_FORMULAS: dict[str, Formula] = {
    "maximum_with_epsilon": lambda k: SAMPLE_COUNT / max(compute_smoothed_variance(k, 0), 1e-9),
    "plus_epsilon": lambda k: SAMPLE_COUNT / (compute_smoothed_variance(k, 0) + 1e-3),
    "beta_posterior": lambda k: (SAMPLE_COUNT + 3) / compute_smoothed_variance(k, 1),
    "agresti_coull": lambda k: (SAMPLE_COUNT + Z_95**2) / compute_smoothed_variance(k, Z_95**2 / 2),
    "rounded": lambda k: round(SAMPLE_COUNT / compute_smoothed_variance(k, 0.5), -1),
}


def build_rates(pass_counts: Sequence[int], formula: Formula, scale: float = 1) -> list[RecordDict]:
    return [
        build_record(
            f"w{index}",
            scale * count / SAMPLE_COUNT,
            formula(count) / scale**2,
            sample_count=SAMPLE_COUNT,
        )
        for index, count in enumerate(pass_counts)
    ]


@pytest.mark.parametrize("scale", [1, 100])
@pytest.mark.parametrize("name", PRECISION_FORMULAS)
def test_any_smoothing_gives_nearly_the_binomial_interval(name: str, scale: float) -> None:
    lower, upper = stats.binomtest(sum(PASS_COUNTS), SAMPLE_COUNT * 10).proportion_ci()

    result = forkline.pool(build_rates(PASS_COUNTS, PRECISION_FORMULAS[name], scale))

    bounds = (result.evidence_interval.lower / scale, result.evidence_interval.upper / scale)
    assert bounds == pytest.approx((lower, upper), abs=0.1 * (upper - lower))


@pytest.mark.parametrize("pass_counts", [(50,), (0,), (50, 50)])
def test_epsilon_at_a_bound_is_not_a_precision(pass_counts: tuple[int, ...]) -> None:
    expected = stats.binomtest(sum(pass_counts), SAMPLE_COUNT * len(pass_counts)).proportion_ci()

    result = forkline.pool(build_rates(pass_counts, PRECISION_FORMULAS["plus_epsilon"]))

    interval = result.evidence_interval
    assert (interval.lower, interval.upper) == pytest.approx(expected, abs=1e-6)


@pytest.mark.parametrize(
    ("estimates", "precision", "sample_count"),
    [
        ([0.5, 0.52, 0.49], 400, 100),
        ([0.44], 400, 100),
        ([0.80011], 12_500, 2000),
        ([0.7, 0.71], 100, 20),
        (np.resize([0.6, 0.7, 0.8, 0.75, 0.65], 20), 25, 5),
    ],
)
def test_round_numbers_follow_a_shift(
    estimates: Sequence[float], precision: float, sample_count: int
) -> None:
    original, shifted = (
        forkline.pool(
            build_record(f"w{index}", estimate + shift, precision, sample_count=sample_count)
            for index, estimate in enumerate(estimates)
        )
        for shift in (0, 3)
    )

    assert get_half_width(shifted) == pytest.approx(get_half_width(original))
