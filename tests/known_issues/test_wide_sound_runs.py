"""Sound runs are wide if their records also fit a design with effects, retries or a long tail."""

import math
from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

from calibration.score_copies import COPY_DESIGNS
from calibration.score_designs import Effects, ScoreDesign
from forkline import Record, compare, pool
from tests.cli.commands.test_gate_bounds import CRASHED_TESTS, PASSED_TESTS, omit_tests
from tests.cli.gate_inputs import BASELINE, WORSE, build_records
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.means.coverage import summarize_rows
from tests.pooling.scores.score_builders import (
    build_record,
    declare_trials,
    get_width,
    name_scores,
)
from tests.pooling.scores.test_scored_run import SYMMETRIC, compute_t_interval
from tests.pooling.test_ambiguous_designs import build_shard
from tests.pooling.test_skewed_effects import ROWS, TEST_COUNT, build_forks
from tests.pooling.undeclared.test_retry_bounds import draw_few_retries


def assert_width(width, expected_limit, regression_limit):
    """`regression_limit` is about 1.15 times the known width, and exceeding it is a failure."""
    assert width < regression_limit
    assert_correct(width < expected_limit, width)


def measure_median_width(draw_records, run_count=20):
    rng = np.random.default_rng(0)
    return np.median([get_width(pool(draw_records(rng)).interval) for _ in range(run_count)])


@xfail_with_trigger("independent reruns give the same means as passes that are carried over")
def test_means_of_independent_epochs_add_little_width(has_trigger):
    def draw_records(rng):
        passes = rng.normal(rng.normal(size=(20, 1, 50)), 1, (20, 1 + 4 * has_trigger, 50)) < 0.74
        return [build_shard(n, 50 * n, row, is_mean=True) for n in range(20) for row in passes[n]]

    assert_width(measure_median_width(draw_records), 0.073, 0.21)


@xfail_with_trigger("in unequal flat lists, any private ID may replace a common one")
def test_worker_that_lacks_a_common_flat_id_adds_little_width(has_trigger):
    def draw_record(rng, index):
        ids = [f"{index}-{n}" for n in range(rng.integers(21, 26))]
        ids += ["cache"] * (index > 0 or not has_trigger)
        scores = (rng.random(20) < 0.7).astype(float).tolist()
        return Record.from_scores(scores, ids, worker_id=str(index))

    width = measure_median_width(lambda rng: [draw_record(rng, index) for index in range(40)])
    assert_correct(width < 0.131, width)


@xfail_with_trigger("a mean of signed scores can be the same record as one of long-tailed costs")
def test_mean_of_few_signed_scores_has_student_upper_margin(has_trigger):
    scores = stats.zscore(np.random.default_rng(0).normal(size=30)) + 0.51
    result = pool(summarize_rows(scores[None]), score_range=None if has_trigger else (-4, 4))
    ratio = (result.interval.upper - result.estimate) / stats.sem(scores) / stats.t.ppf(0.975, 29)
    assert_width(ratio, 1.5, 12.6)


@xfail_with_trigger("a mean of signed scores can be the same record as one of long-tailed costs")
@pytest.mark.parametrize(("mean", "count"), [(0.2, 400), (0.51, 100)])
def test_mean_of_many_signed_scores_is_near_student_width(mean, count, has_trigger):
    scores = stats.zscore(np.random.default_rng(0).normal(size=count))
    result = pool(summarize_rows(scores[None] + mean), score_range=None if has_trigger else (-4, 4))
    ratio = get_width(result.interval) / 2 / stats.sem(scores) / stats.t.ppf(0.975, count - 1)
    assert_width(ratio, 1.25, 3.4)


@xfail_with_trigger("workers that declare no trial may be retries that score differently")
def test_private_failures_do_not_triple_the_width(has_trigger):
    rows = (np.random.default_rng(0).random((20, 60)) < 0.7).tolist()

    def compute_width(private_count):
        records = [
            build_record(
                n, name_scores(row, n % 4 * 60) | name_scores([0] * private_count, 500 + n)
            )
            for n, row in enumerate(rows)
        ]
        return get_width(pool(records if has_trigger else declare_trials(records)).interval)

    assert_width(compute_width(1) / compute_width(0), 3, 6.1)


def draw_shared_tests(rng, pass_rate, shared_count, own_count):
    effects, sizes = Effects(noise=0.5), (1,) * 20
    design = ScoreDesign(effects, sizes, "flat", score="pass_fail", rate=pass_rate)
    design = replace(design, shared_count=shared_count, own_count=own_count)
    return design.draw_records(rng, design.draw_test_effects(rng))


def draw_zipf_shards(rng):
    """Ten forks of eight workers draw 50 of 3,000 tests by popularity."""
    weights, records = 1 / np.arange(1, 3001), []
    means = rng.normal(size=3000) + rng.normal(0, 0.05, (10, 1))
    threshold = stats.norm.ppf(0.7, scale=math.hypot(1, 0.05, 0.5))
    for worker in range(80):
        tests = np.unique(rng.choice(3000, 50, p=weights / weights.sum()))
        passes = (rng.normal(means[worker // 8, tests], 0.5) < threshold).tolist()
        scores = {f"t{test}": score for test, score in zip(tests, passes, strict=True)}
        records.append(build_record(worker, scores, "s", f"f{worker // 8}"))
    return records


def draw_costs(rng):
    rows = enumerate(rng.lognormal(size=(5, 20)).tolist())
    return [build_record(n, name_scores(row, 20 * n), "s") for n, row in rows]


@xfail_with_trigger("workers that declare no trial may be retries or forks")
@pytest.mark.parametrize(
    ("draw_records", "standard_error", "limits"),
    [
        (lambda rng: draw_shared_tests(rng, 0.8, 10, 0), 0.0973, (1.5, 1.85)),
        (lambda rng: draw_shared_tests(rng, 0.99, 90, 10), 0.00515, (1.4, 2.2)),
        (draw_zipf_shards, 0.0139, (1.3, 1.6)),
        (draw_costs, 0.214, (1.45, 1.75)),
    ],
    ids=["ten_shared_tests", "pass_rate_of_99", "zipf_shards", "log_normal_costs"],
)
def test_undeclared_workers_add_little_width(draw_records, standard_error, limits, has_trigger):
    declare = list if has_trigger else declare_trials
    width = measure_median_width(lambda rng: declare(draw_records(rng)), 150)
    assert_width(width / (3.92 * standard_error), *limits)


@xfail_with_trigger("the interval also covers weights by sample count")
def test_means_with_unequal_precisions_add_little_width(has_trigger):
    stddevs = np.geomspace(0.1, 1.6, 400)
    rows = np.random.default_rng(0).normal(0, stddevs[:, None], (400, 50))
    records = [build_shard(n, 50 * n, row, is_mean=True) for n, row in enumerate(rows)]
    interval = pool(records, **({} if has_trigger else {"precisions": "independent"})).interval
    assert_width(get_width(interval) * math.sqrt(np.sum(50 / stddevs**2)) / 3.92, 1.15, 3.3)


@xfail_with_trigger("reruns that declare no trial may have been selected by score")
def test_reruns_of_random_tests_add_little_width(has_trigger):
    rng, declare = np.random.default_rng(0), list if has_trigger else declare_trials
    runs = [declare(draw_few_retries(rng, is_selected_by_score=False)) for _ in range(100)]
    results = [pool(records, branch_depth=0) for records in runs]
    ratio = np.mean([get_width(item.interval) / get_width(item.floor_interval) for item in results])
    assert_width(ratio, 1.1, 1.3)


@xfail_with_trigger("a seed that is nowhere worse than the last may be its retry")
def test_seeds_without_lineage_have_student_interval(has_trigger):
    records = [
        build_record(n, name_scores([effect + score / 100 for score in SYMMETRIC]))
        for n, effect in enumerate(SYMMETRIC)
    ]
    roster = [{"worker_id": item["worker_id"], "tests": [*item["scores"]]} for item in records]
    interval = pool(records, roster=None if has_trigger else roster).interval
    assert_width(get_width(interval) / np.ptp(compute_t_interval(SYMMETRIC)), 1.01, 2.7)


@xfail_with_trigger("a record without the others' prompt is a second group of that factor")
def test_merged_record_without_ids_adds_under_half_to_the_width(has_trigger):
    design, rng = COPY_DESIGNS["private"], np.random.default_rng(0)
    records = design.draw_records(rng, design.draw_test_effects(rng))
    scores = {test: score for item in records for test, score in item["scores"].items()}
    run = [*records[:-6], build_record("merged", scores, "snapshot", "setup")]
    interval = pool(run, fixed_kinds=[] if has_trigger else [*records[0]["evidence"]]).interval
    assert_width(get_width(interval) / get_width(pool(records[:-6]).interval), 1.5, 4.7)


@xfail_with_trigger("eight forks have a monotone bound, and eight clusters a lower one")
@pytest.mark.parametrize("cluster_by", [None, "repo"])
def test_eight_clusters_have_the_lower_bound_of_forks(cluster_by, has_trigger):
    rows = ROWS if has_trigger else ROWS[1:]
    scores = name_scores(rows.ravel().tolist())
    tags = {test: {"repo": f"r{index // TEST_COUNT}"} for index, test in enumerate(scores)}
    result = pool([build_record(0, scores, tags=tags)], cluster_by=cluster_by)
    lower = (result.interval if cluster_by else result.new_values_interval).lower
    assert lower < 0.86
    assert_width(
        abs(lower - pool(build_forks(rows, has_scores=True)).interval.lower), 0.002, 0.0103
    )


@xfail_with_trigger("20 shards without a lineage may be forks with effects")
def test_equal_models_pass_a_margin_of_one_point(run_command, write_records, has_trigger):
    candidate = write_records(build_records(WORSE | dict.fromkeys(CRASHED_TESTS)), "a.jsonl")
    baseline = write_records(build_records(omit_tests(BASELINE, PASSED_TESTS[:1])), "b.jsonl")
    arguments = ["compare", candidate, baseline, "--allow-incomplete", "--at-least=-0.02", "--json"]
    report = run_command(*arguments, *([] if has_trigger else ["--branch-depth=0"])).parse_json()
    assert_width(-report["gate_interval"]["lower"], 0.01, 0.0122)


@xfail_with_trigger("a range allows for an unseen score at its end, which weighs much among 30")
def test_one_mean_of_few_normal_scores_with_a_range_is_near_student_width(has_trigger):
    count = 30 if has_trigger else 100
    scores = 0.25 + stats.zscore(np.random.default_rng(0).normal(size=count))

    interval = pool(summarize_rows(scores[None]), score_range=(-4, 4)).interval

    student_width = 2 * stats.t.ppf(0.975, count - 1) * stats.sem(scores)
    assert_width((interval.upper - interval.lower) / student_width, 1.25, 1.5)


@xfail_with_trigger("skewed grades up to 5 may be costs with rare outliers")
def test_comparison_of_grades_up_to_five_is_near_student_width(has_trigger):
    scores = np.random.default_rng(0).binomial(5, 0.2, (2, 100))
    runs = [[build_record(0, {f"t{n}": x for n, x in enumerate(row)})] for row in scores.tolist()]
    interval = compare(*runs, score_range=None if has_trigger else (0, 5)).interval
    expected = stats.ttest_rel(*scores).confidence_interval()
    ratio = (interval.upper - interval.lower) / (expected.high - expected.low)
    assert_correct(ratio < 1.5, ratio)


@xfail_with_trigger("skewed grades without a range may be costs with rare outliers")
@pytest.mark.parametrize(
    ("shapes", "is_compared"), [((2, 5), False), ((1, 8), True)], ids=["f1", "low_rouge"]
)
def test_skewed_fractions_are_near_student_width(shapes, is_compared, has_trigger):
    scores = np.random.default_rng(0).beta(*shapes, (2, 100))
    a, b = ([build_record(0, name_scores(row))] for row in scores.tolist())
    options = {} if has_trigger else {"score_range": (0, 1)}
    result = compare(a, b, **options) if is_compared else pool(a, **options)
    expected = stats.ttest_1samp(scores[0] - scores[1] * is_compared, 0).confidence_interval()
    ratio = get_width(result.interval) / np.ptp(expected)
    assert_correct(ratio < 1.5, ratio)
