"""Designs that violate the assumptions of the method for means."""

import numpy as np
from scipy import stats

from calibration.scenarios import SCENARIOS
from calibration.score_units import UnitDesign, measure_case
from calibration.trials import measure_scenario
from forkline import pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.means.coverage import (
    MIN_COVERAGE,
    TRIAL_COUNT,
    draw_broken_forks,
    measure_mean_coverage,
    summarize_rows,
)


@xfail_with_trigger("evidence IDs are assumed to be complete, and weak sharing does not show")
def test_undeclared_sharing_is_covered(has_trigger):
    scenario = SCENARIOS["undeclared_10_percent" if has_trigger else "undeclared_90_percent"]()

    [measurement] = measure_scenario(scenario, TRIAL_COUNT, seed=0)

    assert_correct(measurement.coverage >= measurement.min_coverage, measurement)


@xfail_with_trigger("the default interval assumes that no fork fails whole")
def test_means_of_rarely_broken_forks_are_covered(has_trigger):
    field = "interval" if has_trigger else "distribution_free_interval"

    coverage = measure_mean_coverage(lambda rng: draw_broken_forks(rng, 0.98), 0.9 * 0.98, field)

    assert_correct(coverage >= MIN_COVERAGE, coverage)


@xfail_with_trigger("one mean shows no skewness, and its allowance ends at a shape of 1.5")
def test_one_mean_of_very_skewed_costs_with_an_offset_is_covered(has_trigger):
    case = UnitDesign("costs", 2, 1, 100), "means", "x+10" if has_trigger else "-x"

    miss_count = max(measure_case(case, 600, seed=0)[:2])

    assert_correct(miss_count <= stats.binom.isf(0.001, 600, 0.035), miss_count)


@xfail_with_trigger("additive worker effects hide the skewness of the shared tests")
def test_costs_of_shared_tests_with_worker_effects_are_covered(has_trigger):
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(400):
        costs = rng.lognormal(0, 1.5, 50) + rng.normal(10, 0.5 * has_trigger, (32, 1))
        miss_count += pool(summarize_rows(costs, 50)).interval.upper < 10 + np.exp(1.5**2 / 2)

    assert_correct(miss_count <= stats.binom.isf(0.001, 400, 0.035), miss_count)
