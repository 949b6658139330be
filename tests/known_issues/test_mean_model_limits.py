"""Designs that violate the assumptions of the method for means."""

import numpy as np
import pytest
from scipy import stats

from calibration.designs import vary_stddev
from calibration.random_designs import draw_design
from calibration.scenarios import SCENARIOS
from calibration.score_units import UnitDesign, measure_case
from calibration.score_units import draw_design as draw_unit_design
from calibration.shared_costs import SharedCosts, measure_design
from calibration.trials import measure_scenario
from forkline import pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.interval_coverage import assert_rare_misses
from tests.pooling.means.coverage import (
    MIN_COVERAGE,
    TRIAL_COUNT,
    draw_broken_forks,
    measure_mean_coverage,
    summarize_rows,
)
from tests.pooling.test_score_units import TOLERANCE, measure_narrowing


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


@xfail_with_trigger("noise and additive effects together hide the skewness of common tests")
def test_noisy_costs_of_common_tests_with_worker_effects_are_covered(has_trigger):
    design = SharedCosts(1.5, 100, 70, 0, 25, added_stddev=1.0 * has_trigger, noise_share=0.02)

    miss_count = max(measure_design(design, 1500, seed=0)[:2])

    assert_correct(miss_count <= stats.binom.isf(0.05, 1500, 0.035), miss_count)


@xfail_with_trigger("a worker's own scale hides the skewness of shared tests")
def test_skewed_scores_of_shared_tests_in_unequal_scales_are_covered(has_trigger):
    scenario, _ = draw_design(20300)
    if not has_trigger:
        scenario.workers = vary_stddev(scenario.workers, 1)

    [measurement] = measure_scenario(scenario, 1500, seed=0)

    assert_correct(measurement.coverage >= 1 - 0.035 - 0.025, measurement)


@xfail_with_trigger("pairing cancels more of a wider margin, and tiny grades tie far from 0")
@pytest.mark.parametrize("report", ["scores", "means"])
def test_no_encoding_narrows_a_comparison(report, has_trigger):
    seeds = [seed for seed in range(80) if draw_unit_design(seed).is_compared == has_trigger]

    share = max(measure_narrowing(seed, report, is_compared=has_trigger) for seed in seeds)

    assert_correct(share <= TOLERANCE, share)


@xfail_with_trigger("estimated precisions that are equal after rounding look like a stated one")
def test_costs_of_shared_tests_with_rounded_precisions_are_covered(has_trigger):
    def is_missed(rng):
        records = summarize_rows(rng.lognormal(0, 1.5, 50) + rng.normal(10, 0.5, (32, 1)), 50)
        if has_trigger:
            records = [x.to_dict() | {"precision": round(x.precision, 6)} for x in records]
        return pool(records).interval.upper < 10 + np.exp(1.5**2 / 2)

    assert_rare_misses(is_missed, 200)
