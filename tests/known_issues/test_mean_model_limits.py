"""Designs on which pooled means undercover, or are wider than needed."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

import forkline
from calibration.designs import build_shards
from calibration.scenarios import SCENARIOS
from calibration.trials import measure_scenario
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.means.builders import get_half_width
from tests.pooling.means.coverage import (
    MIN_COVERAGE,
    TRIAL_COUNT,
    draw_broken_forks,
    measure_mean_coverage,
    summarize_rows,
)


@xfail_with_trigger("weak undeclared sharing and a weak bias of precisions go undetected")
@pytest.mark.parametrize(
    "names",
    [
        ("undeclared_90_percent", "undeclared_10_percent"),
        ("weak_costs_in_range", "weak_costs_by_length"),
    ],
    ids=lambda names: names[1],
)
def test_calibration_scenario_is_covered(names, has_trigger):
    [measurement] = measure_scenario(SCENARIOS[names[has_trigger]](), TRIAL_COUNT, seed=0)

    assert_correct(measurement.coverage >= measurement.min_coverage, measurement)


@xfail_with_trigger("the bias of precisions is below the error of the regression that shows it")
def test_400_workers_whose_noise_grows_with_their_mean_are_covered(has_trigger):
    workers = build_shards([20] * 400, 0.01, stddev_slope=100 * has_trigger)
    scenario = replace(SCENARIOS["weak_costs_by_length"](), workers=workers)

    [measurement] = measure_scenario(scenario, TRIAL_COUNT, seed=0)

    assert_correct(measurement.coverage >= measurement.min_coverage, measurement)


@xfail_with_trigger("scattered failures hide that a fork can fail whole")
def test_means_of_rarely_broken_forks_are_covered(has_trigger):
    pass_rate = 0.98 if has_trigger else 1

    coverage = measure_mean_coverage(lambda rng: draw_broken_forks(rng, pass_rate), 0.9 * pass_rate)

    assert_correct(coverage >= MIN_COVERAGE, coverage)


@xfail_with_trigger("the floor uses a precision of one score that does not scale with its unit")
def test_means_of_single_costs_give_the_same_interval_in_any_unit(has_trigger):
    costs = np.random.default_rng(0).uniform(0.02, 0.05, (500, 1) if has_trigger else (10, 50))

    dollars, cents = (get_half_width(forkline.pool(summarize_rows(costs * s))) for s in (1, 100))

    assert_correct(dollars == pytest.approx(cents / 100, rel=1e-6), (dollars, cents))


@xfail_with_trigger("a mean of signed scores can be the same record as one of long-tailed costs")
def test_mean_of_few_signed_scores_has_student_upper_margin(has_trigger):
    scores = stats.zscore(np.random.default_rng(0).normal(size=30)) + (0.5 if has_trigger else 5)

    result = forkline.pool(summarize_rows(scores[None]))

    ratio = (result.interval.upper - result.estimate) / stats.sem(scores) / stats.t.ppf(0.975, 29)
    assert_correct(ratio < 1.5, ratio)


@xfail_with_trigger("a mean of signed scores can be the same record as one of long-tailed costs")
@pytest.mark.parametrize(("mean", "count"), [(0.2, 400), (0.5, 100)])
def test_mean_of_many_signed_scores_is_near_student_width(mean, count, has_trigger):
    scores = stats.zscore(np.random.default_rng(0).normal(size=count))

    result = forkline.pool(summarize_rows(scores[None] + (mean if has_trigger else -mean)))

    ratio = get_half_width(result) / stats.sem(scores) / stats.t.ppf(0.975, count - 1)
    assert_correct(ratio < 1.25, ratio)


@xfail_with_trigger("from the second failure on, an unseen branch may no longer fail whole")
def test_scattered_failures_do_not_raise_the_lower_bound_of_means(has_trigger):
    perfect, lowered = (
        forkline.pool(summarize_rows((np.arange(200) >= count).reshape(20, 10).T)).interval.lower
        for count in (0, 3 if has_trigger else 1)
    )

    assert_correct(lowered <= perfect, (perfect, lowered))
