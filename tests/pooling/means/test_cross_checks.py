"""Agreement with statsmodels, PyMARE and dense formulas where the models coincide."""

import numpy as np
import pymare
import pytest
from statsmodels.api import OLS
from statsmodels.stats.meta_analysis import combine_effects

import forkline
from forkline.pooling.means.fit import fit_records
from forkline.pooling.means.moments import compute_moments
from forkline.pooling.numerics.cluster_design import compute_cluster_design
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions
from tests.pooling.means.builders import build_record, build_tree, get_half_width

RNG = np.random.default_rng(3)
VARIANCES = RNG.uniform(0.01, 0.05, 25)
EFFECTS = RNG.normal(-0.4, np.sqrt(VARIANCES + 0.2))
STUDIES = [build_record(f"study{i}", EFFECTS[i], 1 / VARIANCES[i]) for i in range(25)]


def test_fixed_effect_and_q_equal_statsmodels() -> None:
    expected = combine_effects(EFFECTS, VARIANCES)

    result = forkline.pool(STUDIES)

    assert result.naive.estimate == pytest.approx(expected.mean_effect_fe)
    assert result.naive.standard_error == pytest.approx(expected.sd_eff_w_fe)
    assert result.disagreement.q == pytest.approx(expected.q)
    assert result.disagreement.expected_q == pytest.approx(24)
    assert result.disagreement.i_squared == pytest.approx(expected.i2)


def test_estimate_equals_dersimonian_laird_in_pymare() -> None:
    estimator = pymare.estimators.DerSimonianLaird()
    summary = estimator.fit_dataset(pymare.Dataset(EFFECTS, VARIANCES)).summary()

    assert forkline.pool(STUDIES).estimate == pytest.approx(summary.get_fe_stats()["est"].item())


def test_interval_is_close_to_knapp_hartung_in_statsmodels() -> None:
    lower, upper = combine_effects(EFFECTS, VARIANCES, method_re="dl").conf_int(use_t=True)[3]

    assert get_half_width(forkline.pool(STUDIES)) == pytest.approx((upper - lower) / 2, rel=0.02)


def test_balanced_branches_give_the_cluster_robust_interval_of_statsmodels() -> None:
    records = build_tree(7, 12, fork_stddev=0.3)
    model = OLS([record["estimate"] for record in records], np.ones(84))
    fit = model.fit(cov_type="cluster", cov_kwds={"groups": np.arange(84) // 12}, use_t=True)

    interval = forkline.pool(records).interval

    assert [interval.lower, interval.upper] == pytest.approx(fit.conf_int()[0])


@pytest.mark.parametrize("largest_weight", [1.0, 30.0, 1e4])
def test_moments_equal_dense_matrix_products(largest_weight: float) -> None:
    rng = np.random.default_rng(1)
    incidence = rng.random((40, 60)) < 0.3
    records = [
        build_record(
            f"w{index}",
            index,
            rng.uniform(1, 9),
            evidence=[f"id{column}" for column in np.flatnonzero(incidence[index])],
            lineage=["root", f"b{index % 5}"],
        )
        for index in range(40)
    ]
    reduction = LocalReduction(encode_records(records), partition_count=3)
    design = reduction.run_rounds(fit_records(reduction.columns, PoolingOptions())).design
    weights = np.r_[largest_weight, rng.random(39)]
    weights /= weights.sum()
    rows = incidence[design.estimates.astype(int)]
    loadings = rows * np.sqrt(design.variances / rows.sum(axis=1))[:, None]
    shares = (design.branches == np.arange(5)[:, None]) * weights
    contrasts = shares / shares.sum(axis=1, keepdims=True) - weights

    moments = reduction.run_rounds(compute_moments(design, weights))

    assert moments.variance == pytest.approx(np.square(weights @ loadings).sum())
    assert moments.branch_residuals == pytest.approx(contrasts @ design.estimates)
    assert moments.residual_variances == pytest.approx(np.square(contrasts @ loadings).sum(axis=1))


@pytest.mark.parametrize("sizes", [[1, 1], [1] * 9, [50, 9, 3, 2, 2, 1], [1000, 1, 2]])
def test_degrees_of_freedom_equal_the_double_sum(sizes: list[int]) -> None:
    weights = np.array(sizes) / sum(sizes)
    covariance = np.eye(len(sizes)) - weights[:, None] - weights + weights @ weights
    leverages = weights**2 / np.diag(covariance)
    expected = (weights @ weights) ** 2 / (leverages @ covariance**2 @ leverages)

    distinct, counts = np.unique(weights, return_counts=True)

    divisors, degrees_of_freedom = compute_cluster_design(weights)

    assert divisors == pytest.approx(np.diag(covariance))
    assert degrees_of_freedom == pytest.approx(expected, rel=1e-4)
    assert compute_cluster_design(distinct, 1.0 * counts)[1] == pytest.approx(degrees_of_freedom)
