"""Each bound of pooled means misses in about a fortieth of the runs, however skewed they are."""

import numpy as np
import pytest
from scipy import stats

import forkline
from calibration.mean_bounds import measure_design
from tests.pooling.means.coverage import summarize_rows


@pytest.mark.parametrize(
    ("name", "trial_count"),
    [
        ("The same with 3% scattered failures", 300),
        ("0 or 100 with mean 10, 8 x 200, effects 0.8", 300),
        ("Grades with mean 0.9, 8 x 100, effects 0.8", 600),
        ("Log-normal, sigma 1, 1 x 10", 1000),
        ("Log-normal, sigma 1.5, 1 x 100", 2000),
    ],
)
def test_neither_bound_misses_too_often(name: str, trial_count: int) -> None:
    *miss_rates, _ = measure_design(name, trial_count, seed=0)

    assert max(miss_rates) <= stats.binom.ppf(0.999, trial_count, 0.025) / trial_count


def test_bounds_of_ten_costs_rarely_miss() -> None:
    *miss_rates, _ = measure_design("Log-normal, sigma 2, 1 x 10", 500, seed=0)

    assert max(miss_rates) <= 0.05  # 3.5% plus two standard errors


def test_only_a_fork_that_contradicts_the_assumed_effects_causes_a_warning() -> None:
    rng = np.random.default_rng(0)
    passes = rng.random((16, 100)) < 0.98
    passes[0] = False
    sound_runs = rng.normal(rng.normal(1.5, 0.8, (100, 16, 1)), 1, (100, 16, 50)) > 0

    has_warning, *false_warnings = (
        "outlying_fork" in forkline.pool(summarize_rows(rows)).warnings
        for rows in (passes, *sound_runs)
    )

    assert has_warning
    assert sum(false_warnings) <= 3
