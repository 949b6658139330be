"""The interval allows for long tails and failed forks, and stays narrow for light tails."""

import math

import numpy as np
import pytest
from scipy import stats

import forkline
from calibration.one_sided import measure_design
from calibration.tail_designs import CostPairDesign
from forkline import compare, pool
from tests.pooling.means.coverage import summarize_rows
from tests.pooling.scores.score_builders import build_record, name_scores

TEST_COUNT = 80


def pool_costs(rng, group_count, effect_stddev, grouping="forks"):
    """Return the result of log-normal costs whose groups have log-normal factors."""
    effects = rng.normal(0, effect_stddev, (group_count, 1))
    costs = rng.lognormal(effects, 1, (group_count, TEST_COUNT))
    if grouping == "clusters":
        tags = name_scores([{"repo": str(index // TEST_COUNT)} for index in range(costs.size)])
        record = build_record(0, name_scores(costs.ravel().tolist()), tags=tags)
        return pool([record], cluster_by="repo")
    rows = enumerate(costs.tolist())
    return pool(build_record(n, name_scores(row, TEST_COUNT * n), "s", f"f{n}") for n, row in rows)


@pytest.mark.parametrize("grouping", ["forks", "clusters"])
def test_costs_of_groups_with_multiplicative_effects_are_covered(grouping):
    rng, expected = np.random.default_rng(0), math.exp((1 + 0.8**2) / 2)

    intervals = [pool_costs(rng, 8, 0.8, grouping).interval for _ in range(600)]

    assert np.mean([item.lower <= expected <= item.upper for item in intervals]) >= 0.91


@pytest.mark.parametrize("grouping", ["forks", "clusters"])
def test_allowance_for_two_groups_is_not_extended(grouping):
    rng = np.random.default_rng(0)

    results = [pool_costs(rng, 2, 0, grouping) for _ in range(50)]

    ratios = [
        (item.interval.upper - item.estimate) / (item.estimate - item.interval.lower)
        for item in results
    ]
    assert np.median(ratios) < 2


def test_difference_covers_costs_that_are_noisier_in_one_run():
    miss_count, _ = measure_design(CostPairDesign(50, 1, (1, 0.3)), 300, seed=0)

    assert miss_count <= stats.binom.ppf(0.99, 300, 0.025)


def test_difference_covers_forks_that_multiply_the_costs_of_one_run():
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(150):
        test_costs = rng.lognormal(0, 0.8, 30) * rng.lognormal(0, 0.3, (2, 8, 30))
        test_costs[0] *= rng.lognormal(-0.32, 0.8, (8, 1))
        runs = (
            [build_record(n, name_scores(row), "s", f"f{n}") for n, row in enumerate(rows)]
            for rows in test_costs.tolist()
        )
        miss_count += compare(*runs).interval.upper < 0

    assert miss_count <= stats.binom.ppf(0.99, 150, 0.025)


def test_proportional_costs_have_no_excess_tail():
    costs = np.random.default_rng(0).lognormal(0, 1, 200)
    a, b = ([build_record(0, name_scores((x * costs).tolist()))] for x in (0.9, 1))

    comparison = compare(a, b)

    assert comparison.interval.upper < 0.7 * comparison.difference


@pytest.mark.parametrize("branch_depth", [None, 0])
def test_copy_of_a_worker_does_not_narrow_the_interval_of_costs(branch_depth):
    rng = np.random.default_rng(0)
    for _ in range(100):
        rows = enumerate(rng.lognormal(size=(2, 20)).tolist())
        records = [build_record(n, name_scores(row)) for n, row in rows]
        runs = records, [*records, records[0] | {"worker_id": "copy"}]

        original, copied = (pool(run, branch_depth=branch_depth).interval for run in runs)

        assert copied.lower <= original.lower < original.upper <= copied.upper


@pytest.mark.parametrize("depth", [0, 1, 2])
@pytest.mark.parametrize(("count", "field"), [(7, "interval"), (16, "distribution_free_interval")])
def test_no_failure_in_few_branches_is_as_certain_as_that_many_tests(depth, count, field):
    records = [
        build_record(n, name_scores([1] * 50, 50 * n), *["s", f"f{n}"][:depth])
        for n in range(count)
    ]

    result, as_shards = pool(records), pool(records, branch_depth=0)

    expected = stats.binomtest(count, count).proportion_ci().low
    assert getattr(result, field).lower == pytest.approx(expected, abs=1e-4)
    assert as_shards.interval.lower == pytest.approx(expected ** (1 / 50))


def test_interval_covers_the_mean_of_few_log_normal_costs():
    runs = np.random.default_rng(0).lognormal(0, 1.5, (600, 30)).tolist()
    intervals = [pool([build_record(0, name_scores(costs))]).interval for costs in runs]
    assert np.mean([item.lower < np.exp(1.5**2 / 2) < item.upper for item in intervals]) >= 0.92


@pytest.mark.parametrize("is_inverted", [False, True])
@pytest.mark.parametrize("options", [{}, {"cluster_by": "repo", "branch_depth": 0}])
@pytest.mark.parametrize("depth", [0, 2])
def test_comparison_allows_for_an_unseen_group_that_fails_whole(depth, options, is_inverted):
    def build_run(failure_count):
        values = [(test >= failure_count) != is_inverted for test in range(200)]
        return [
            build_record(n, name_scores(values, 200 * n), *["s", f"f{n}"][:depth], tags=tags)
            for n in range(6)
            for tags in [name_scores([{"repo": str(n)}] * 200, 200 * n)]
        ]

    assert compare(build_run(0), build_run(6), **options).verdict == "inconclusive"
    assert compare(build_run(6), build_run(0), **options).verdict == "inconclusive"
    assert compare(build_run(20), build_run(26), **options).verdict != "inconclusive"


def assert_near_student_width(result, scores):
    width = 2 * stats.t.ppf(0.975, len(scores) - 1) * stats.sem(scores)
    assert result.interval.upper - result.interval.lower < 1.25 * width


@pytest.mark.parametrize(("mean", "count"), [(0.2, 400), (0.5, 100), (0.5, 30)])
def test_signed_scores_with_the_moments_of_costs_are_near_student_width(mean, count):
    scores = (mean + stats.zscore(np.random.default_rng(0).normal(size=count))).tolist()

    assert_near_student_width(forkline.pool([build_record(0, name_scores(scores))]), scores)


@pytest.mark.parametrize(("mean", "count"), [(0.07, 1000), (0.1, 400), (0.2, 100), (0.25, 30)])
def test_means_of_signed_scores_are_near_student_width_if_they_show_no_skewness(mean, count):
    scores = mean + stats.zscore(np.random.default_rng(0).normal(size=count))

    assert_near_student_width(
        forkline.pool(summarize_rows(scores.reshape(10, -1)), branch_depth=0), scores
    )
    if count > 30:  # One mean does not show that, so it needs a range.
        records = summarize_rows(scores[None])
        assert_near_student_width(forkline.pool(records, score_range=(-4, 4)), scores)


@pytest.mark.parametrize("counts", [(80, 10, 10), (30, 10, 10)])
def test_grades_without_a_range_are_near_student_width(counts):
    scores = np.repeat([0, 0.5, 1], counts).tolist()

    assert_near_student_width(forkline.pool([build_record(0, name_scores(scores))]), scores)


def test_difference_covers_proportionally_higher_costs():
    miss_count, _ = measure_design(CostPairDesign(50, 1.5, (0.3, 0.3), 1.2), 300, seed=0)

    assert miss_count <= stats.binom.ppf(0.99, 300, 0.025)


def test_comparison_covers_twenty_noisier_and_higher_costs():
    miss_count, _ = measure_design(CostPairDesign(20, 1.2, (1.2, 0.3), 1.3), 400, seed=0)

    assert miss_count <= stats.binom.ppf(0.99, 400, 0.025)


@pytest.mark.parametrize("sign", [1, -1])
def test_comparison_covers_rare_expensive_attempts(sign):
    rng, rate, miss_count = np.random.default_rng(0), 0.05, 0
    for _ in range(150):
        costs = rng.lognormal(0, 0.8, 50) * rng.lognormal(0, 0.3, (2, 50))
        costs[0] *= np.where(rng.random(50) < rate, 10, 1) / (1 + 9 * rate)
        runs = ([build_record(0, name_scores(row))] for row in (sign * costs).tolist())
        miss_count += compare(*runs).verdict == ("b_higher" if sign > 0 else "a_higher")

    assert miss_count <= stats.binom.ppf(0.999, 150, 0.025)


@pytest.mark.parametrize("sign", [1, -1])
def test_one_run_covers_rare_expensive_attempts(sign):
    rng, rate, miss_count = np.random.default_rng(0), 0.01, 0
    for _ in range(200):
        costs = rng.lognormal(-0.125, 0.5, 120) * np.where(rng.random(120) < rate, 10, 1)
        interval = pool([build_record(0, name_scores((sign * costs).tolist()))]).interval
        miss_count += max(sign * interval.lower, sign * interval.upper) < 1 + 9 * rate

    assert miss_count <= stats.binom.ppf(0.999, 200, 0.025)


def test_strata_do_not_hide_the_noise_of_costs_with_unequal_means():
    rng, levels = np.random.default_rng(0), np.repeat([1, 4], 60)
    tags = name_scores([{"level": str(level)} for level in levels])
    costs = np.c_[[5, 1]] * levels * rng.lognormal(0, 0.4, (2, 120))
    runs = [[build_record(0, name_scores(row), tags=tags)] for row in costs.tolist()]

    plain, stratified = (compare(*runs, stratify_by=tag) for tag in (None, "level"))

    excess, plain_excess = (
        item.interval.upper + item.interval.lower - 2 * item.difference
        for item in (stratified, plain)
    )
    assert excess > 0.8 * plain_excess > 0


def test_sign_of_costs_far_from_zero_changes_no_margin():
    costs = np.random.default_rng(0).lognormal(0, 0.3, 40)

    lower, upper = (
        pool([build_record(0, name_scores((sign * costs - 1e4).tolist()))]).interval
        for sign in (-1, 1)
    )

    assert -1e4 - lower.lower == pytest.approx(upper.upper + 1e4)


@pytest.mark.parametrize(("shapes", "maximum"), [((2, 5), 1), ((2, 5), 100), ((5, 2), 100)])
def test_compared_grades_without_a_range_are_near_the_width_of_paired_t(shapes, maximum):
    rng, ratios = np.random.default_rng(0), []
    for _ in range(21):
        latent = 0.8 * rng.normal(size=100) + 0.6 * rng.normal(size=(2, 100))
        a, b = maximum * stats.beta.ppf(stats.norm.cdf(latent), *shapes)
        interval = compare(*([build_record(0, name_scores(x.tolist()))] for x in (a, b))).interval
        expected = np.ptp(stats.ttest_rel(a, b).confidence_interval())
        ratios.append((interval.upper - interval.lower) / expected)

    assert np.median(ratios) < 1.15


@pytest.mark.parametrize("score_range", [None, (0, 1)])
def test_comparison_of_skewed_fractions_is_near_student_width(score_range):
    scores = np.random.default_rng(0).beta(2, 5, (2, 100))
    runs = ([build_record(0, name_scores(row))] for row in scores.tolist())

    interval = compare(*runs, score_range=score_range).interval

    expected = np.ptp(stats.ttest_rel(*scores).confidence_interval())
    assert interval.upper - interval.lower < 1.5 * expected
