"""Only a tag with 20 effective values marks clusters, and a tag of outcomes selects no winner."""

import numpy as np
import pytest

from forkline import compare, pool
from forkline.cli.views.result_views import list_warnings
from forkline.pooling.comparison import compare_stored
from forkline.pooling.pool import encode_records
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record, get_bounds, name_scores


def build_tagged_run(scores, tag, values):
    tags = {test: {tag: str(value)} for test, value in name_scores(values).items() if value != ""}
    return [build_record(0, name_scores(scores.tolist()), tags=tags)]


def draw_failure_counts(tag):
    rng = np.random.default_rng(0)
    counts = (rng.random(2000) > 0.7) * rng.integers(1, 13, 2000)
    return build_tagged_run(counts == 0, tag, counts)


@pytest.mark.parametrize("error_rate_a", [0, 0.1])
@pytest.mark.parametrize("other_value", ["submitted", "done", ""])
def test_equal_models_with_different_statuses_have_no_winning_slice(other_value, error_rate_a):
    rng, runs = np.random.default_rng(0), []
    for error_rate in error_rate_a, 0.8:
        passes = rng.random(600) < 0.6
        values = np.where(~passes & (rng.random(600) < error_rate), "error", other_value)
        runs.append(build_tagged_run(passes, "status", values))

    slices = compare(*runs).slices

    assert bool(slices) == bool(other_value or error_rate_a)
    for item in slices:
        expected = compare(*runs, where={item.tag: item.value})
        assert item.verdict == expected.verdict == "inconclusive"
        assert item.difference == expected.difference
        assert item.test_count == expected.test_counts.common


@pytest.mark.parametrize("tag", ["mistakes", "failed_tests"])
def test_outcome_tag_of_one_run_gives_equal_models_no_winning_slice(tag):
    a, b = np.random.default_rng(0).random((2, 600)) < 0.6
    runs = build_tagged_run(a, tag, []), build_tagged_run(b, tag, 1 - b)

    for sides in runs, runs[::-1]:
        assert all(item.verdict == "inconclusive" for item in compare(*sides).slices)


def test_tag_of_one_run_keeps_the_intervals_of_its_slices():
    values = ["c", "go"] * 50
    a = build_tagged_run(np.ones(100), "language", values)

    slices, expected = (
        compare(a, build_tagged_run(np.zeros(100), "language", item)).slices
        for item in ([], values)
    )

    assert [item.has_tag_conflicts for item in slices] == [True, True]
    assert [item.interval for item in slices] == [item.interval for item in expected]


def test_retagged_test_leaves_the_verdicts_of_other_slices():
    values = ["c", "go", "rust"] * 50
    a = build_tagged_run(np.ones(150), "language", values)
    b = build_tagged_run(np.zeros(150), "language", ["go", *values[1:]])

    slices = compare(a, b).slices

    assert [(item.test_count, item.verdict) for item in slices] == [
        (49, "inconclusive"),
        (50, "inconclusive"),
        (50, "a_higher"),
    ]
    stored, options = [list(encode_records(run)) for run in (a, b)], PoolingOptions()
    assert compare_stored(*stored, options, 7) == compare_stored(*stored, options)


@pytest.mark.parametrize("tag", ["failed_tests", "exitCode", "Error type", "STATUS", "mistakes"])
def test_outcome_tag_that_determines_the_scores_marks_no_clusters(tag):
    result = pool(draw_failure_counts(tag))

    assert (result.interval, result.warnings) == (result.floor_interval, ())


def test_error_statuses_beside_one_status_with_mixed_scores_mark_no_clusters():
    rng = np.random.default_rng(0)
    statuses = (rng.random(2000) > 0.7) * rng.integers(1, 10, 2000)
    passes = (statuses == 0) & (rng.random(2000) < 0.6)

    result = pool(build_tagged_run(passes, "exit_status", statuses))

    assert result.interval == result.floor_interval


def test_null_score_with_its_own_outcome_value_adds_no_clusters():
    codes = (np.arange(2000) % 40 - 27).clip(0)
    records = build_tagged_run(np.r_[codes == 0, [None]], "exit_code", np.r_[codes, 137])

    result = pool(records)

    expected = pytest.approx(get_bounds(result.floor_interval), abs=0.001)
    assert [get_bounds(item.interval) for item in result.filled_estimates] == [expected] * 2


def assert_has_interval_of_new_values(records, tag):
    result, expected = pool(records), pool(records, cluster_by=tag)
    assert get_bounds(result.new_values_interval) == pytest.approx(get_bounds(expected.interval))
    assert (result.interval, list(result.fixed_tags)) == (result.floor_interval, [tag])


@pytest.mark.parametrize("tag", ["repo", "passage", "reasoning_type"])
def test_clusters_that_pass_or_fail_whole_are_covered_and_named(tag):
    assert_has_interval_of_new_values(draw_failure_counts(tag), tag)


@pytest.mark.parametrize("rates", [[0.1, 0.9] * 6, [0, 1] * 6, [0] + [1] * 11, [1] * 12])
def test_equally_large_clusters_under_an_outcome_name_are_covered(rates):
    rng, values = np.random.default_rng(0), np.arange(1200) % 12
    passes = rng.random(1200) < np.take(rates, values)

    assert_has_interval_of_new_values(build_tagged_run(passes, "error_type", values), "error_type")


@pytest.mark.parametrize("usual_score", [0, 1])
def test_one_differing_score_in_the_largest_cluster_keeps_the_clusters(usual_score):
    values = np.repeat(range(10), [30] + [20] * 9)
    scores = np.where(np.arange(210) > 0, usual_score, 1 - usual_score)

    assert_has_interval_of_new_values(build_tagged_run(scores, "error_type", values), "error_type")


def test_pass_at_k_covers_undeclared_clusters():
    rng, values = np.random.default_rng(0), np.arange(1000) % 20
    passes = rng.random((1000, 4)) < rng.beta(2, 2, 20)[values, None]
    records = build_tagged_run(passes, "repo", values)

    rates, expected_rates = (
        pool(records, cluster_by=tag).repeated_pass_rates for tag in (None, "repo")
    )

    assert len(rates) == 3
    for rate, expected in zip(rates, expected_rates, strict=True):
        for name in "pass_at_k", "pass_hat_k":
            bounds = get_bounds(getattr(expected, name).interval)
            assert get_bounds(getattr(rate, name).interval) == pytest.approx(bounds)


@pytest.mark.parametrize(
    ("sizes", "is_fixed"),
    [([10] * 19, True), ([10] * 20, False), ([200] + [5] * 40, True), ([2] * 1100 + [1500], True)],
)
def test_effective_number_of_values_decides_whether_a_tag_is_fixed(sizes, is_fixed):
    rng, values = np.random.default_rng(0), np.repeat(range(len(sizes)), sizes)
    a, b = (
        build_tagged_run(rng.normal(rng.normal(size=len(sizes))[values]), "repo", values)
        for _ in range(2)
    )

    for function, runs in (pool, [a]), (compare, [a, b]):
        result, plain, clustered = (function(*runs, cluster_by=x) for x in (None, "none", "repo"))

        assert result.fixed_tags == ({"repo": len(sizes)} if is_fixed else {})
        assert (result.interval == plain.interval) == bool(result.new_values_interval) == is_fixed
        interval = result.new_values_interval or result.interval
        assert get_bounds(interval) == pytest.approx(get_bounds(clustered.interval))
        assert plain.fixed_tags == clustered.fixed_tags == {}


def test_warning_names_the_tag_that_widens_the_interval():
    values = np.arange(1200) % 30
    [warning] = list_warnings(pool(build_tagged_run(values % 2, "repo", values)))
    assert warning.startswith("the tag 'repo' ")
    assert "--cluster-by none" in warning


def test_tag_with_few_values_has_a_valid_interval_for_those_and_for_new_values():
    rng, values, outcomes = np.random.default_rng(0), np.arange(600) % 6, []
    for _ in range(100):
        effects = rng.normal(0, 0.3, 6)
        result = pool(build_tagged_run(rng.normal(effects[values]), "repo", values))
        pairs = (result.interval, effects.mean()), (result.new_values_interval, 0)
        outcomes.append([item.lower <= value <= item.upper for item, value in pairs])
    assert np.mean(outcomes, axis=0).min() >= 0.88


def test_tag_with_a_dominant_value_adds_no_width():
    values = np.repeat(range(11), [800] + [20] * 10)
    result = pool(build_tagged_run(np.random.default_rng(0).random(1000) < 0.7, "language", values))
    assert result.interval == result.floor_interval


def test_failure_in_the_largest_cluster_does_not_raise_the_lower_bound():
    tag = "error_type"
    tags = name_scores([{tag: str(max(0, index - 10) // 20)} for index in range(610)])

    def compute_lower_bound(failure_count):
        scores = name_scores([int(index >= failure_count) for index in range(610)])
        return pool([build_record(0, scores, tags=tags)]).interval.lower

    bounds = compute_lower_bound(10), compute_lower_bound(9)
    assert bounds[0] <= bounds[1]
