"""The quick part of the calibration: the scenarios on which some step of the method matters."""

import numpy as np
import pytest
from scipy import stats

from calibration.comparisons import PAIRS, measure_pair
from calibration.random_designs import draw_design
from calibration.scenarios import SCENARIOS
from calibration.trials import IndexedScenario, find_failure, measure_scenario
from forkline.pooling.methods import compute_result
from forkline.schema import PoolingOptions

TRIAL_COUNT = 300


@pytest.mark.parametrize(
    "name",
    [
        "shared_50_percent",
        "uneven_flat_groups",
        "skewed_pool",
        "diluted_test_cases",
        "diluted_prompts_and_forks",
        "diluted_prompts_noisy",
        "inert_shared_prompts",
        "strong_effect",
        "dominant_no_effect",
        "two_uneven_branches",
        "reporting_ancestor",
        "one_large_worker_weak_noise",
        "one_base_model",
        "prompt_effects",
        "shards_by_repository",
        "branches_by_repository",
        "costs_by_length",
        "size_and_effects",
        "repeated_shards_and_forks",
        "noisy_clones_among_few",
        "precision_ratio_100",
        "precision_ratio_100_declared",
        "weak_costs_by_length",
        "weak_costs_400_workers",
        "groups_at_95_declared",
        "graded_one_log_in_range",
        "clones",
        "near_clones_among_few",
        "jittered_near_clones_among_few",
        "noisy_flat_groups",
        "all_reexecuted_afresh",
        "forged_near",
        "forged_outlier",
        "forged_beside_shared",
        "undeclared_90_percent",
        "5_samples_shared",
        "skewed_20_workers",
        "skewed_unequal",
        "skewed_half_shared",
        "skewed_5_samples",
        "graded_30_workers",
        "20_workers_at_98",
        "400_workers_at_98",
        "shared_at_98",
    ],
)
def test_scenario_is_within_its_bounds(name: str) -> None:
    scenario = SCENARIOS[name]()

    [measurement] = measure_scenario(scenario, TRIAL_COUNT, seed=0)

    assert find_failure(scenario, measurement) == ""


def test_calibration_detects_an_interval_that_is_too_narrow() -> None:
    scenario = SCENARIOS["undeclared_10_percent"]()

    [measurement] = measure_scenario(scenario, TRIAL_COUNT, seed=0)

    assert find_failure(scenario, measurement).startswith("coverage")


def test_sensitivity_interval_covers_sharing_that_the_data_cannot_reveal() -> None:
    scenario, rng = SCENARIOS["undeclared_10_percent"](), np.random.default_rng(0)
    indexed, covered_count = IndexedScenario(scenario), 0

    for _ in range(TRIAL_COUNT):
        columns = indexed.build_columns(*scenario.draw_records(rng))
        result = indexed.reduction.run_rounds(compute_result(columns, PoolingOptions()))
        interval = result.sensitivity.interval
        covered_count += interval.lower <= scenario.true_value <= interval.upper

    assert covered_count >= stats.binom.ppf(1e-4, TRIAL_COUNT, 0.95)


@pytest.mark.parametrize("seed", range(8))
def test_random_design_has_nominal_coverage(seed: int) -> None:
    [measurement] = measure_scenario(draw_design(seed)[0], 150, seed)

    assert measurement.coverage >= measurement.min_coverage


@pytest.mark.parametrize("name", ["pair_one_log_uncorrelated", "pair_shards_95_percent"])
def test_comparison_covers_the_true_difference(name: str) -> None:
    measurement = measure_pair(PAIRS[name](), 150, seed=0)

    assert measurement.coverage >= measurement.min_coverage
    assert measurement.width_ratio < 2.5
