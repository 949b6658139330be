"""The quick part of the per-test calibration: one scenario for each rule of the method."""

from dataclasses import replace

import pytest

from calibration.plans import PLAN_DESIGNS, measure_power
from calibration.repeated_looks import LOOK_DESIGNS, measure_looks
from calibration.score_scenarios import SCORE_SCENARIOS
from calibration.scores import is_within_bounds, measure_design

TRIAL_COUNT = 150


@pytest.mark.parametrize(
    "name",
    [
        "seeds_without_lineage",
        "lognormal_32_tests",
        "forks",
        "dominant_branch",
        "two_strays",
        "exact_clones",
        "uneven_clusters",
        "clusters_in_branches",
        "clusters_that_fail_whole",
        "rare_failing_branch",
        "prompts_and_models",
        "pass_hat_2_over_branches",
        "pair_aligned_forks",
    ],
)
def test_scenario_is_within_its_bounds(name):
    design = SCORE_SCENARIOS[name]
    assert is_within_bounds(design, measure_design(design, TRIAL_COUNT, seed=0))


def test_calibration_detects_branch_effects_that_no_lineage_shows():
    design = replace(
        SCORE_SCENARIOS["dominant_branch"], lineage="flat", shared_count=0, own_count=40
    )
    assert not is_within_bounds(design, measure_design(design, 50, seed=0))


def test_only_the_sequential_interval_covers_at_every_look():
    design = replace(LOOK_DESIGNS["gaussian_shards"], branch_sizes=(30,))
    measurement, plain_coverage = measure_looks(design, False, 80, seed=0)
    assert plain_coverage < measurement.min_coverage <= measurement.coverage


def test_planned_runs_detect_the_difference():
    measurement, _ = measure_power(PLAN_DESIGNS["stochastic"], 80, seed=0)
    assert measurement.min_coverage <= measurement.coverage < 0.97
