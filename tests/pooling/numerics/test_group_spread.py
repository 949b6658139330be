"""The variance of groups against a general optimizer and the matrix formulas."""

import numpy as np
import pytest
from scipy import optimize

from forkline.pooling.numerics.group_spread import (
    design_for_effects,
    design_for_noise,
    minimize_variance,
)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("sign", [1.0, -1.0])
def test_min_variance_is_that_of_the_best_reduction(seed, sign):
    rng = np.random.default_rng(seed)
    weights, values, coefficients = rng.dirichlet([2] * 6), rng.normal(size=6), rng.random(6) + 0.1
    deviations, reduction = values - weights @ values, 0.1 * (1 + seed)

    expected = optimize.minimize(
        lambda cuts: coefficients @ np.square(sign * deviations - cuts + reduction),
        np.full(6, reduction),
        bounds=[(0, None)] * 6,
        constraints={"type": "eq", "fun": lambda cuts: weights @ cuts - reduction},
        tol=1e-12,
    ).fun

    variance = minimize_variance(
        np.array([weights, deviations, coefficients]), 0, 6, sign, reduction
    )
    assert variance == pytest.approx(expected, abs=1e-8)


@pytest.mark.parametrize("design", [design_for_effects, design_for_noise])
def test_variance_is_unbiased_under_its_working_model(design):
    weights = np.array([40, 16, 8, 6, 4, 3, 2, 1]) / 80
    variances = 1 / weights if design is design_for_noise else np.ones(8)
    centering = np.eye(8) - weights

    degrees_of_freedom = design(weights, np.ones(8), coefficients := np.empty(8))

    form = np.diag(coefficients) @ centering @ np.diag(variances) @ centering.T
    assert np.trace(form) == pytest.approx(np.square(weights) @ variances)
    if design is design_for_noise:
        assert degrees_of_freedom == pytest.approx(np.trace(form) ** 2 / np.trace(form @ form))
