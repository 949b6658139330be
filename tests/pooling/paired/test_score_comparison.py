"""Comparison of runs that have per-test scores."""

import math
import random

import msgspec
import numpy as np
import pytest
from scipy import stats

import forkline
from forkline import InvalidRecordError, InvalidRequestError, compare, pool
from forkline.pooling.comparison import compare_stored
from forkline.pooling.pool import encode_records
from forkline.results import METHOD_VERSION, ChangedTest, ComparedTestCounts, Comparison
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import (
    build_record,
    draw_run,
    get_bounds,
    get_width,
    name_scores,
)


def test_single_records_get_the_paired_t_interval():
    b = np.arange(6.0) ** 3 - 40
    a = b + np.array([-2, -1, 0.5, 1.5, 3, 4])

    comparison = compare(*([build_record(0, name_scores(run.tolist()))] for run in (a, b)))

    expected = stats.ttest_rel(a, b).confidence_interval()
    assert get_bounds(comparison.interval) == pytest.approx(tuple(expected))
    assert comparison.correlation == pytest.approx(np.corrcoef(a, b)[0, 1])
    assert comparison.all_tests.interval == comparison.interval


def test_error_names_the_side_that_lacks_the_metric():
    with_metric = [build_record(0, {"a": {"acc": 1}})]
    without_metric = [build_record(0, {"a": 1})]
    with pytest.raises(InvalidRequestError, match=r"^side A .*\['score'\], got 'acc'"):
        compare(without_metric, with_metric, metric="acc")
    with pytest.raises(InvalidRequestError, match=r"^side B .*\['score'\], got 'acc'"):
        compare(with_metric, without_metric, metric="acc")


def test_scores_that_are_not_negative_allow_for_an_unseen_zero_in_either_run():
    a, b = ([build_record(0, name_scores([1] * 199 + [x]))] for x in (0.99, 0.98))
    interval = compare(a, b).interval
    assert min(-interval.lower, interval.upper) > 3 / 200  # the rule of three


@pytest.mark.parametrize("first", [0, 1000])
def test_workers_without_a_lineage_that_disagree_give_a_wider_interval_too(first):
    rng = np.random.default_rng(0)
    a, b = (
        [
            build_record(n, name_scores(rng.normal(effect, 0.1, 20).tolist(), start + 20 * n))
            for n, effect in enumerate(rng.normal(size=8))
        ]
        for start in (0, first)
    )
    comparison, declared = compare(a, b), compare(a, b, branch_depth=1)
    assert comparison.interval == comparison.worker_effects_interval == declared.interval
    assert get_width(declared.interval) > 3 * get_width(compare(a, b, branch_depth=0).interval)
    assert declared.worker_effects_interval is None


def test_shards_of_unequal_difficulty_cancel_in_a_comparison():
    run = [build_record(n, name_scores([n % 2] * 19 + [0.5], 20 * n)) for n in range(8)]
    comparison = compare(run, run)
    assert comparison.a.worker_effects_interval
    assert comparison.worker_effects_interval is None


@pytest.mark.parametrize("partition_count", [1, 3])
def test_small_slices_that_changed_most_are_kept(partition_count):
    rng, repos = np.random.default_rng(0), np.repeat(np.arange(60), np.arange(60) + 3)
    tags = {f"t{n}": {"repo": f"r{repo}"} for n, repo in enumerate(repos)}
    b = np.where(repos < 2, repos == 0, rng.random(len(repos)) < 0.6)
    a = b ^ ((repos < 2) | (rng.random(len(repos)) < 0.1))
    runs = (
        list(encode_records([build_record(0, name_scores(x.tolist()), tags=tags)])) for x in (a, b)
    )

    comparison = compare_stored(*runs, PoolingOptions(), partition_count)

    differences = {item.value: item.difference for item in comparison.slices}
    assert (differences["r0"], differences["r1"]) == (-1, 1)
    assert (comparison.slice_count, len(differences), "r59" in differences) == (60, 32, True)
    assert comparison.slices[0].interval.confidence == pytest.approx(1 - 0.05 / 60)


def test_tests_that_one_run_lacks_are_reported_beside_the_difference():
    b = [build_record(0, name_scores([1] * 60 + [0] * 40))]
    a = [build_record(0, name_scores([1] * 60 + [0] * 10) | {"new": 1})]

    comparison = compare(a, b)

    assert (comparison.difference, comparison.verdict) == (0, "inconclusive")
    assert comparison.test_counts == ComparedTestCounts(common=70, only_a=1, only_b=30)
    assert comparison.all_tests.difference == pytest.approx(61 / 71 - 0.6)
    assert (comparison.a, comparison.b) == (pool(a), pool(b))


def test_runs_without_a_common_test_are_compared_unpaired():
    a, b = ([build_record(0, name_scores([1, 0] * 100, first))] for first in (0, 200))
    comparison = compare(a, b)
    assert comparison.test_counts.common == 0
    assert get_width(comparison.interval) == pytest.approx(2**0.5 * get_width(pool(a).interval))


def test_changed_tests_are_listed_by_name_and_size():
    digest = "ab" * 32
    b = name_scores([0.5] * 30) | {digest: 2, "same": [0.1, 0.1, 0.1]}
    a = name_scores([0.5 + n for n in range(30)]) | {digest: 1, "same": 0.1}

    comparison = compare([build_record(0, a)], [build_record(0, b)])

    assert (comparison.a_higher_count, comparison.b_higher_count) == (29, 1)
    assert [test.id for test in comparison.a_higher_tests] == [f"t{n}" for n in range(29, 9, -1)]
    assert comparison.b_higher_tests == [ChangedTest(id=digest, a=1, b=2)]


@pytest.mark.parametrize("is_a_tagged", [False, True])
def test_slices_use_either_runs_tags_and_hold_simultaneously(is_a_tagged):
    tags = {f"t{n}": {"language": "go" if n < 50 else "rust"} for n in range(100)}
    scores = name_scores([{"score": n < 50, "cost": n} for n in range(100)])
    a = [build_record(0, scores, tags=tags if is_a_tagged else {})]
    b = [build_record(0, name_scores([{"score": 0, "cost": 2 * n} for n in range(100)]), tags=tags)]

    comparison = compare(a, b)

    assert [(item.value, item.difference, item.verdict) for item in comparison.slices] == [
        ("go", 1, "a_higher" if is_a_tagged else "inconclusive"),
        ("rust", 0, "inconclusive"),
    ]
    assert comparison.slices[0].interval.lower > 0
    assert comparison.slices[0].interval.confidence == pytest.approx(0.975)
    assert comparison.metrics["cost"].difference == -49.5
    assert comparison.metrics["cost"].verdict == "b_higher"


@pytest.mark.parametrize("scores", [[0], [1] * 20, [0.0, 2.5, 1e30], [5e-324, 0.0], [3, 3]])
def test_run_compared_with_itself_has_a_finite_positive_width(scores):
    run = [build_record(n, name_scores(scores), "s", f"b{n}") for n in range(2)]
    comparison = compare(run, run)
    assert comparison.interval.lower < comparison.difference == 0 < comparison.interval.upper
    assert msgspec.json.decode(msgspec.json.encode(comparison), type=Comparison) == comparison


def test_run_with_an_unscored_record_is_compared_by_means():
    scored = draw_run(random.Random(0))
    mean = {
        "worker_id": "m",
        "estimate": 0.5,
        "precision": 40,
        "sample_count": 9,
        "evidence": ["e"],
    }
    comparison = compare(scored, [*scored, mean])
    assert comparison.a.method == comparison.b.method == METHOD_VERSION
    assert (comparison.a.unscored_record_count, comparison.b.unscored_record_count) == (0, 1)


def test_runs_that_cannot_be_compared_are_named():
    a, b = ([build_record(0, {"t": {metric: 1}})] for metric in ("accuracy", "cost"))
    with pytest.raises(
        InvalidRequestError, match=r"common metric, got \['accuracy'\] and \['cost'\]"
    ):
        compare(a, b)
    with pytest.raises(InvalidRequestError, match=r"one of \['cost'\], got 'accuracy'"):
        compare(a, b, metric="accuracy")
    with pytest.raises(InvalidRecordError, match="records_b"):
        compare(a, [])


@pytest.mark.parametrize("scores", [(3, 50), (-3, 50), ([1, 9], [4, 5])])
def test_equal_differences_have_a_mirrored_interval(scores):
    a, b = ([{"worker_id": "w", "scores": {"x": score}}] for score in scores)

    forward, backward = forkline.compare(a, b).interval, forkline.compare(b, a).interval

    assert (forward.lower, forward.upper) == pytest.approx((-backward.upper, -backward.lower))


def test_tiny_scores_at_a_tiny_confidence_have_a_finite_interval():
    small = 1e-170
    a = [
        {"worker_id": "w0", "lineage": ["s", "f0"], "scores": {"t3": 0, "t2": 0}},
        {"worker_id": "w1", "scores": {"t2": small}},
        {"worker_id": "w2", "scores": {"t3": small, "t2": small, "t0": 5e-324, "t1": small}},
    ]

    interval = forkline.compare(a, [a[0] | {"scores": {"t3": small}}], 5e-324).interval

    assert math.isfinite(interval.upper - interval.lower)
