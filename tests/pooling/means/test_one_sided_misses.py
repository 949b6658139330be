"""Each bound of pooled means misses in about a fortieth of the runs, however skewed they are."""

import pytest
from scipy import stats

from calibration.mean_bounds import measure_design


@pytest.mark.parametrize(
    ("name", "trial_count"),
    [
        ("The same with 3% scattered failures", 300),
        ("0 or 100 with mean 10, 8 x 200, effects 0.8", 300),
        ("Grades with mean 0.9, 8 x 100, effects 0.8", 600),
        ("Log-normal, sigma 1.5, 1 x 100", 2000),
    ],
)
def test_neither_bound_misses_too_often(name: str, trial_count: int) -> None:
    *miss_rates, _ = measure_design(name, trial_count, seed=0)

    assert max(miss_rates) <= stats.binom.ppf(0.999, trial_count, 0.025) / trial_count
