"""A precision that all workers state is a known one, whatever its digits."""

import numpy as np
import pytest

from forkline import pool


@pytest.mark.parametrize("precision", [254, 50 / (0.73 * 0.27)])
def test_stated_precision_on_shared_tests_is_near_the_normal_width(precision: float) -> None:
    error, evidence = precision**-0.5, {"test_case": [f"t{n}" for n in range(50)]}
    estimates = 0.73 + 0.6 * error * np.random.default_rng(0).normal(size=8)
    fields = {"precision": precision, "sample_count": 50, "evidence": evidence}
    records = [
        fields | {"worker_id": f"w{n}", "estimate": x} for n, x in enumerate(estimates.tolist())
    ]

    interval = pool(records).interval

    assert (interval.upper - interval.lower) / (2 * 1.96 * error) < 1.5
