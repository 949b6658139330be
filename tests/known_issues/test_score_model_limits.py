"""Designs on which the per-test method's 95% interval undercovers."""

import numpy as np
from scipy import stats

from forkline import compare
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.interval_coverage import assert_coverage, assert_rare_misses
from tests.pooling.scores.score_builders import build_record, name_scores


@xfail_with_trigger("the default interval assumes that no fork fails whole")
def test_rarely_broken_forks_are_covered(has_trigger):
    broken_rate = 0.1 * has_trigger

    def draw_records(rng):
        passes = (rng.random((16, 1)) > broken_rate) & (rng.random((16, 100)) < 0.98)
        rows = enumerate(passes.tolist())
        return [build_record(n, name_scores(row, 100 * n), "s", f"f{n}") for n, row in rows]

    assert_coverage(draw_records, 0.98 * (1 - broken_rate))


@xfail_with_trigger("a sample that misses a heavy tail has the scores of a light-tailed one")
def test_costs_with_rare_extreme_values_are_covered(has_trigger):
    extreme_rate = 0.01 * has_trigger

    def draw_records(rng):
        costs = rng.exponential(size=30) + 1000 * (rng.random(30) < extreme_rate)
        return [build_record(0, name_scores(costs.tolist()))]

    assert_coverage(draw_records, 1 + 1000 * extreme_rate)


@xfail_with_trigger("forks that remain after pruning have the records of a better model")
def test_run_with_pruned_forks_is_covered(has_trigger):
    def draw_records(rng):
        effects = rng.normal(0, 0.3, 32)
        effects = effects[effects > 0] if has_trigger else effects[:16]
        rows = enumerate(rng.normal(effects, 1, (50, len(effects))).T.tolist())
        return [build_record(n, name_scores(row, 50 * n), "s", f"f{n}") for n, row in rows]

    assert_coverage(draw_records, 0)


@xfail_with_trigger("single attempts that carry a pass over look like seeds of less flaky tests")
def test_undeclared_workers_that_carry_one_pass_over_are_covered(has_trigger):
    def draw_records(rng):
        passes = np.logical_or.accumulate(rng.random((60, 2)) < 0.5, axis=1)
        return [
            build_record(f"{test}-{n}", name_scores([score], test))
            | ({} if has_trigger else {"trial": "0", "retry": n})
            for test, row in enumerate(passes.tolist())
            for n, score in enumerate(row)
        ]

    assert_coverage(draw_records, 0.5)


@xfail_with_trigger("hardly skewed costs whose highest is between 0.5 and 1 look like grades")
def test_compared_costs_on_a_scale_of_grades_allow_for_outliers(has_trigger):
    rng, unit, miss_count = np.random.default_rng(0), 0.5 if has_trigger else 1.5, 0
    for _ in range(200):
        costs = unit * rng.lognormal(0, 0.15, (2, 50))
        costs[0] *= np.where(rng.random(50) < 0.02, 4, 1) / 1.06
        runs = ([build_record(0, name_scores(row))] for row in costs.tolist())
        miss_count += compare(*runs).interval.upper < 0

    assert_correct(miss_count <= stats.binom.ppf(0.999, 200, 0.025), miss_count)


@xfail_with_trigger("most runs of 100 tests sample at most one of these attempts")
def test_costs_with_rare_attempts_at_six_times_the_mean_are_covered(has_trigger):
    factor = 6 if has_trigger else 1

    def is_missed(rng):
        costs = 0.35 * np.exp(rng.normal(0, 0.3, 100) + rng.normal(0, 0.1, (2, 100)))
        costs[0] *= np.where(rng.random(100) < 0.01, factor, 1) / (0.99 + 0.01 * factor)
        runs = ([build_record(0, name_scores(row))] for row in costs.tolist())
        return compare(*runs).interval.upper < 0

    assert_rare_misses(is_missed, 200)
