"""Each bound is monotone where that is promised, misses rarely, and lets a comparison decide."""

import numpy as np
import pytest
from scipy import stats

from calibration.one_sided import ProbitDesign, measure_design
from calibration.tail_designs import CostDesign, SizedClusterDesign
from forkline import compare, pool
from tests.pooling.scores.score_builders import build_record, get_bounds, get_width, name_scores
from tests.pooling.test_skewed_effects import TRIAL_COUNT, build_forks, draw_passes

MAX_MISS_COUNT = stats.binom.ppf(0.999, TRIAL_COUNT, 0.025)


def draw_design(rng):
    """Return the records of a run with 8 or more groups in each factor, and its options."""
    fork_count, shared_count = rng.choice([8, 12]), rng.choice([0, 20])
    sizes = rng.integers(1, rng.choice([2, 5]), fork_count) + 1
    rate, is_graded, has_prompts = rng.choice([0.5, 0.9, 1]), *(rng.random(2) < 0.4)
    records = []
    for index, fork in enumerate(np.repeat(range(fork_count), sizes)):
        tests = [*range(shared_count), *range(20 + 12 * index, 32 + 12 * index)]
        scores = (rng.random(len(tests)) < rate) * (1 - is_graded * rng.random(len(tests)) / 4)
        fields = {"trial": str(index), "tags": {f"t{n}": {"repo": str(n % 24)} for n in tests}}
        fields |= {"evidence": {"prompt": [f"p{index % 8}"]}} if has_prompts else {}
        scores_by_test = {f"t{n}": x for n, x in zip(tests, scores.tolist(), strict=True)}
        records.append(build_record(index, scores_by_test, "s", f"f{fork}", **fields))
    return records, {"score_range": (0, 1), "cluster_by": str(rng.choice(["repo", "none"]))}


@pytest.mark.parametrize("seed", range(16))
def test_lowering_scores_raises_no_bound(seed):
    rng = np.random.default_rng(seed)
    records, options = draw_design(rng)
    bounds = [get_bounds(pool(records, **options).interval)]
    for _ in range(12):
        best = max(records, key=lambda record: np.mean([*record["scores"].values()]))
        scores = (best if rng.random() < 0.7 else records[rng.integers(len(records))])["scores"]
        for test in rng.choice([*scores], rng.choice([1, 6])):
            scores[test] *= float(rng.choice([0, 0, 0.9]))
        bounds.append(get_bounds(pool(records, **options).interval))

    assert np.diff(bounds, axis=0).max() <= 1e-9


@pytest.mark.parametrize("seed", range(4))
def test_lowering_scores_raises_no_bound_of_clusters_with_similar_sizes(seed):
    """The largest clusters have twice the size of the smallest, and score lowest."""
    rng, sizes = np.random.default_rng(seed), np.arange(24, 49)
    repos = np.repeat(range(len(sizes)), sizes)
    scores, bounds = rng.random(len(repos)) < 0.95 - repos / 50, []
    tags = name_scores([{"repo": str(repo)} for repo in repos])
    for repo in range(12):
        record = build_record(0, name_scores(scores.tolist()), tags=tags)
        bounds.append(get_bounds(pool([record], cluster_by="repo").interval))
        scores &= (repos != repo) | (rng.random(len(repos)) < 0.8)

    assert np.diff(bounds, axis=0).max() <= 1e-9


def test_first_failure_does_not_raise_the_lower_bound():
    def compute_lower_bound(first_score):
        return pool(
            build_record(n, name_scores([n > 0 or first_score] + [1] * 49, 50 * n), "s", f"f{n}")
            for n in range(16)
        ).interval.lower

    assert compute_lower_bound(0) <= compute_lower_bound(1) + 1e-15


def test_one_high_grade_does_not_lower_the_lower_bound():
    runs = ([build_record(0, name_scores([0.1] * 29 + [last]))] for last in (0.1, 0.3, 1))
    bounds = [pool(run, score_range=(0, 1)).interval.lower for run in runs]
    assert np.diff(bounds).min() >= -1e-9


def test_scattered_failures_do_not_hide_the_skewness_of_fork_effects():
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(TRIAL_COUNT):
        rows = draw_passes(rng, 0.97, 0.8)
        rows &= rng.random(rows.shape) > 0.03
        miss_count += pool(build_forks(rows, has_scores=True)).interval.lower > 0.97 * 0.97
    assert miss_count <= MAX_MISS_COUNT


def test_run_with_fork_effects_beats_an_equal_baseline_in_a_fortieth_of_the_runs():
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(TRIAL_COUNT):
        runs = (draw_passes(rng, 0.9, effect_stddev) for effect_stddev in (0.8, 0.0))
        comparison = compare(*(build_forks(rows, has_scores=True) for rows in runs))
        miss_count += comparison.interval.lower > 0
    assert miss_count <= MAX_MISS_COUNT


def test_upper_bound_is_below_the_mean_cost_in_a_fortieth_of_the_runs():
    runs = np.random.default_rng(0).lognormal(0, 1.5, (2000, 100)).tolist()
    bounds = [pool([build_record(0, name_scores(costs))]).interval.upper for costs in runs]
    assert np.sum(np.less(bounds, np.exp(1.5**2 / 2))) <= stats.binom.ppf(0.999, 2000, 0.025)


def test_upper_bound_of_few_heavy_costs_misses_in_a_fortieth_of_the_runs():
    tags = name_scores([{"weight": "9" if n < 20 else "1"} for n in range(200)])
    runs = np.random.default_rng(0).lognormal(0, 1.1, (2000, 200)).tolist()
    results = (pool([build_record(0, name_scores(x), tags=tags)], weight_by="weight") for x in runs)
    lower, upper = np.transpose([get_bounds(result.interval) for result in results])
    mean = np.exp(1.1**2 / 2)
    assert max(np.sum(upper < mean), np.sum(lower > mean)) <= stats.binom.ppf(0.999, 2000, 0.025)


@pytest.mark.parametrize(
    ("design", "trial_count"),
    [
        (SizedClusterDesign(60, correlation=1, effect_stddev=1), 300),
        (SizedClusterDesign(25, correlation=1, rate=0.7), 300),
        (SizedClusterDesign(12, correlation=1, rate=0.7), 300),
        (SizedClusterDesign(40, correlation=1, rate=0.7, size_stddev=2), 100),
        (CostDesign(10, 1.5), 300),
        (ProbitDesign(0.9, (1, 1), 0.8, private_count=300, failure_rate=0.03), 1000),
    ],
)
def test_bound_allows_for_the_values_that_a_sample_often_lacks(design, trial_count):
    miss_count, _ = measure_design(design, trial_count, seed=0)
    assert miss_count <= stats.binom.ppf(0.999, trial_count, 0.025)


@pytest.mark.parametrize(("rate", "max_ratio"), [(0.5, 1.05), (0.9, 1.3)])
def test_comparison_of_ten_forks_on_shared_tests_is_near_the_width_of_welch(rate, max_ratio):
    rng, ratios = np.random.default_rng(0), []
    for _ in range(20):
        effects = rng.normal(stats.norm.ppf(rate) * np.hypot(1, 0.6), 0.6, (2, 10, 1))
        passes = rng.normal(effects, 1, (2, 10, 200)) > 0
        a, b = (
            [build_record(n, name_scores(x), "s", f"f{n}", trial=str(n)) for n, x in enumerate(run)]
            for run in passes.tolist()
        )
        welch = stats.ttest_ind(*passes.mean(axis=2), equal_var=False).confidence_interval()
        ratios.append(get_width(compare(a, b).interval) / np.ptp(welch))
    assert np.median(ratios) < max_ratio


def test_spread_of_the_differences_lowers_the_margin_for_an_unseen_regression():
    rows = [0.25, 0.5, 0, 0, 1, 1], [0, 0, 0, 0, 1, 1]
    a, b = ([build_record(0, name_scores(row * 5))] for row in rows)
    assert 0 < compare(a, b, score_range=(0, 1)).interval.lower < 0.02


def test_equal_pairs_allow_for_an_unseen_regression():
    run = [build_record(0, name_scores([0, 1] * 100))]
    limit = 1 - 0.025 ** (1 / 200)
    assert get_bounds(compare(run, run).interval) == pytest.approx((-limit, limit))


def test_lower_bound_of_sparse_differences_misses_in_at_most_3_5_percent():
    """The probability is exact: a sum over the numbers of tests that improve and regress."""
    counts = np.array([(gain, loss, 200 - gain - loss) for gain, loss in np.ndindex(16, 20)])
    bounds = [
        compare(
            *(
                [build_record(0, name_scores(np.repeat(scores, row).tolist()))]
                for scores in ([1, 0, 1], [0, 1, 1])
            )
        ).interval.lower
        for row in counts
    ]
    for gain, loss in np.mgrid[0.001:0.025:9j, 0.005:0.05:19j].reshape(2, -1).T:
        probabilities = stats.multinomial.pmf(counts, 200, [gain, loss, 1 - gain - loss])
        assert probabilities[np.greater(bounds, gain - loss)].sum() <= 0.035


def test_sandbox_for_each_trial_has_the_interval_of_one_log_and_about_that_of_paired_t():
    rng = np.random.default_rng(0)
    passes = (
        rng.normal(rng.normal(0, 1.5, (150, 1)) + np.reshape([0.3, 0], (2, 1, 1)), 1, (2, 150, 4))
        > 0
    )
    logs = [[build_record(0, name_scores(rows))] for rows in passes.tolist()]
    sandboxes = [
        [
            build_record(f"{n}-{k}", {f"t{n}": rows[n][k]}, "root", f"task-{n}", trial=str(k))
            for n, k in np.ndindex(150, 4)
        ]
        for rows in passes.tolist()
    ]

    interval = compare(*logs).interval

    assert get_bounds(compare(*sandboxes).interval) == pytest.approx(get_bounds(interval))
    lower, upper = stats.ttest_rel(*passes.mean(axis=2)).confidence_interval()
    assert upper - lower <= get_width(interval) < 1.1 * (upper - lower)


def test_variances_of_crossed_tags_add():
    effects = stats.norm.ppf(np.linspace(0.02, 0.98, 25))
    scores = name_scores((effects[:, None] + effects).ravel().tolist())
    tags = name_scores([{"behavior": str(i), "template": str(j)} for i, j in np.ndindex(25, 25)])
    records = [build_record(0, scores, tags=tags)]
    one_tag = {test: {"behavior": values["behavior"]} for test, values in tags.items()}

    widths = [get_width(pool(records, cluster_by=tag).interval) for tag in (None, "behavior")]

    ratio = 2**0.5 * stats.t.ppf(0.975, 48) / stats.t.ppf(0.975, 24)
    expected = ratio * get_width(pool([build_record(0, scores, tags=one_tag)]).interval)
    assert widths == pytest.approx([expected] * 2, rel=0.03)


def test_distribution_free_interval_covers_forks_that_rarely_fail_whole():
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(200):
        is_broken = rng.random((16, 1)) < 0.1
        rows = ~is_broken & (rng.random((16, 100)) < 0.98)
        result = pool(build_forks(rows, has_scores=True))
        miss_count += result.distribution_free_interval.lower > 0.9 * 0.98
        assert ("outlying_fork" in result.warnings) == is_broken.any()
    assert miss_count <= stats.binom.ppf(0.999, 200, 0.025)


def test_effects_within_the_assumption_rarely_give_a_warning():
    rng = np.random.default_rng(0)
    runs = (draw_passes(rng, rate, 0.8) for rate in [0.5, 0.97] * 100)
    assert sum("outlying_fork" in pool(build_forks(rows, True)).warnings for rows in runs) <= 6


def test_distribution_free_difference_allows_for_a_broken_fork_and_needs_a_range():
    rows = np.resize([1.0, 1, 0], (16, 30))
    passes, costs = (build_forks(scores, has_scores=True) for scores in (rows, 3 * rows))

    comparison = compare(passes, passes)

    assert comparison.distribution_free_interval.lower < -0.2 < -0.01 < comparison.interval.lower
    assert compare(costs, costs).distribution_free_interval is None
    assert pool(costs).distribution_free_interval is None


@pytest.mark.parametrize("fork_count", [7, 24])
def test_many_tests_in_forks_that_agree_give_a_narrow_interval(fork_count):
    rows = np.random.default_rng(0).random((fork_count, 200_000 // fork_count)) < 0.9
    assert pool(build_forks(rows, has_scores=True)).interval.lower > 0.89


def test_difference_allows_for_a_long_tail_of_either_run():
    rng, miss_count = np.random.default_rng(0), 0
    for _ in range(1000):
        a, b = (
            [build_record(0, name_scores(rng.lognormal(-x * x / 2, x, 100).tolist()))]
            for x in (1.4, 0.3)
        )
        interval = compare(a, b).interval
        miss_count += interval.upper < 0
    assert miss_count <= stats.binom.ppf(0.999, 1000, 0.025)
    assert compare(b, a).interval.lower == pytest.approx(-interval.upper)


def test_small_forks_keep_the_allowance_for_skewed_effects():
    """At a mean of 0.97, the largest assumed effects give at most two failures in 5% of runs."""
    rows = np.ones((16, 20))
    rows[:2, 0] = 0
    assert pool(build_forks(rows, has_scores=True)).interval.lower < 0.97


def test_fourteen_large_forks_keep_the_offset_for_an_unseen_one():
    rows = np.tile(np.arange(1000) >= 5, (14, 1))
    assert pool(build_forks(rows, has_scores=True)).interval.lower < 0.99


def test_large_forks_at_the_end_of_the_range_keep_the_offset():
    """At a mean of 0.997, the largest assumed effects give at most 54 failures in 3.6% of runs."""
    failure_counts = np.array([0] * 12 + [1, 1, 2, 3, 5, 8, 12, 22])
    rows = np.arange(5000) >= failure_counts[:, None]
    assert pool(build_forks(rows, has_scores=True)).interval.lower < 0.997


def test_offset_of_large_forks_keeps_growing_toward_the_end_of_the_range():
    """At a mean of 0.999, the largest assumed effects give at most 11 failures in 3.6% of runs."""
    failure_counts = np.array([0] * 14 + [1, 1, 1, 2, 2, 4])
    rows = np.arange(5000) >= failure_counts[:, None]
    assert pool(build_forks(rows, has_scores=True)).interval.lower < 0.999


def test_tiny_worker_beside_two_equal_ones_does_not_make_sizes_informative():
    rows = [np.arange(100) < 75, np.arange(100) < 75, np.arange(2) < 1]
    records = [
        build_record(n, name_scores(row.tolist(), 100 * n), "s") for n, row in enumerate(rows)
    ]
    assert "informative_branch_size" not in pool(records).warnings
