"""Trends of records in memory."""

import itertools
import math

import numpy as np
import pytest

import forkline
from forkline.analysis.block_differences import combine_differences, list_block_pairs
from forkline.results import Interval, ScoreDifference
from tests.analysis.score_series import (
    build_record,
    build_runs,
    build_worker_runs,
    draw_scores,
    remove_low_scores,
)
from tests.pooling.means.builders import build_record as build_mean


def list_events(regressions):
    return [(item.name, item.recovered_at) for item in regressions]


@pytest.mark.parametrize(
    ("rates", "expected"),
    [
        ([0.6], []),
        ([0.6] * 12, []),
        ([0.3, 0.4, 0.5, 0.6, 0.7], []),
        ([0.7, 0.4], [("1", None)]),
        ([0.7] * 4 + [0.4] * 2 + [0.7] * 3, [("4", "6")]),
        ([0.9] * 3 + [0.6] * 3 + [0.3] * 3, [("3", None), ("6", None)]),
    ],
)
def test_each_fall_is_reported_once_at_its_first_checkpoint(rates, expected):
    trend = forkline.find_regressions(build_runs(rates))
    assert list_events(trend.regressions) == expected
    assert trend.is_conclusive


@pytest.mark.parametrize(("last_rate", "is_conclusive"), [(0.8, True), (0.55, False)])
def test_fall_that_two_forks_cannot_confirm_is_inconclusive(last_rate, is_conclusive):
    runs = {
        str(step): [
            build_record(draw_scores(rate, 2 * step + shard, 300), 300 * shard)
            | {"worker_id": f"w{shard}"}
            for shard in range(2)
        ]
        for step, rate in enumerate([0.8] * 11 + [last_rate])
    }
    trend = forkline.find_regressions(runs)
    assert (trend.regressions, trend.is_conclusive) == ([], is_conclusive)
    assert ("worsens at 11" in str(trend.notes)) != is_conclusive
    assert bool(forkline.find_regressions(runs, branch_depth=0).regressions) != is_conclusive


def test_gradual_fall_is_found_although_no_neighbours_differ():
    runs = build_runs([0.6 - 0.004 * step for step in range(24)])
    [regression] = forkline.find_regressions(runs).regressions
    assert len(regression.baseline) == len(regression.compared) > 1
    assert regression.interval.lower < regression.difference < regression.interval.upper < 0
    neighbours = itertools.pairwise(runs.values())
    confidence = 1 - 0.1 / 23
    assert all(forkline.compare(*x, confidence).verdict != "a_higher" for x in neighbours)


@pytest.mark.parametrize("lower_is_better", [False, True])
def test_slices_and_tests_that_got_worse_are_named(lower_is_better):
    runs = {}
    for step in range(10):
        scores = draw_scores(0.7, step)
        scores[1::4] = [int(step < 5)] * 15 + draw_scores(0.7 if step < 5 else 0.2, 99 + step, 85)
        runs[str(step)] = [build_record([x ^ lower_is_better for x in scores])]
    [regression] = forkline.find_regressions(runs, lower_is_better=lower_is_better).regressions
    assert regression.name == "5"
    assert [(item.value, item.test_count) for item in regression.slices] == [("python", 100)]
    sign = 1 if lower_is_better else -1
    assert sign * regression.slices[0].difference == pytest.approx(0.575, abs=0.08)
    assert {"t1", "t13", "t17"} <= {x.id for x in regression.tests if x.difference == sign}
    assert not forkline.find_regressions(runs, lower_is_better=not lower_is_better).regressions


def test_crashed_and_cut_checkpoints_are_listed_and_hide_no_regression():
    runs = build_runs([0.7] * 5 + [0.4] * 5)
    runs["1"] = [build_record([None] * 400)]
    runs["3"] = [build_record([x or None for x in draw_scores(0.7, 3)])]
    runs["9"] = [build_record(draw_scores(0.4, 9, 100))]
    trend = forkline.find_regressions(runs)
    assert [item.name for item in trend.checkpoints] == list(runs)
    assert "every score is null" in trend.checkpoints[1].problem
    assert [item.name for item in trend.checkpoints if item.missing] == ["3", "9"]
    assert trend.checkpoints[9].missing[0].share == pytest.approx(0.75)
    assert list_events(trend.regressions) == [("5", None)]
    assert not trend.is_conclusive


def test_fall_that_missing_scores_could_explain_is_only_possible():
    runs = build_runs([0.7] * 3)
    runs["3"] = [build_record([None] * 200 + draw_scores(0.4, 3, 200))]
    trend = forkline.find_regressions(runs)
    assert (trend.regressions, list_events(trend.possible_regressions)) == ([], [("3", None)])
    assert trend.possible_regressions[0].interval.upper > 0
    declared = forkline.find_regressions(runs, missing_score=0)
    assert (list_events(declared.regressions), declared.is_conclusive) == ([("3", None)], True)


def test_fall_is_certain_only_if_the_tests_that_both_checkpoints_lack_cannot_explain_it():
    def find_events(suite_size, **options):
        larger = {"larger": [build_record(draw_scores(0.5, 9, suite_size))]}
        trend = forkline.find_regressions(larger | build_runs([0.8, 0.8, 0.4, 0.4]), **options)
        return list_events(trend.regressions), list_events(trend.possible_regressions)

    fall = [("2", None)]
    assert find_events(420) == find_events(800, allow_different_tests=True) == (fall, [])
    assert find_events(800) == find_events(800, expected_tests=800) == ([], fall)


def test_a_few_tests_that_change_for_good_raise_no_alarm_however_often_they_are_seen():
    before, after = [1] * 200 + [0] * 200, [0] * 4 + [1] * 196 + [0] * 200
    runs = {str(step): [build_record(before if step < 12 else after)] for step in range(24)}
    assert forkline.find_regressions(runs).regressions == []


@pytest.mark.parametrize("size", [1, 2, 3, 7])
def test_each_checkpoint_is_in_equally_many_pairs(size):
    for pairs in list_block_pairs(range(size), range(10, 10 + size)):
        indexes = list(itertools.chain(*pairs))
        assert len({indexes.count(x) for x in (*range(size), *range(10, 10 + size))}) == 1
        assert all(later > earlier for later, earlier in pairs)


@pytest.mark.parametrize(
    ("across_margin", "expected_margin"), [(0.4, 0.2), (0.3, 0.2), (0.5, (0.04 + 0.09) ** 0.5)]
)
def test_only_the_noise_within_blocks_averages_out(across_margin, expected_margin):
    def build_difference(margin):
        interval = Interval(lower=-margin, upper=margin, confidence=0.95)
        return [ScoreDifference(difference=0, interval=interval, verdict="", test_count=100)]

    _, interval = combine_differences(build_difference(across_margin), build_difference(0.4), 4, 1)
    assert (-interval.lower, interval.upper) == pytest.approx((expected_margin,) * 2)


def test_checkpoint_with_equally_many_other_tests_is_not_conclusive():
    runs = build_runs([0.7] * 3) | {"3": [build_record(draw_scores(0.7, 3), first_index=80)]}
    assert not forkline.find_regressions(runs).is_conclusive
    assert forkline.find_regressions(runs, allow_different_tests=True).is_conclusive


@pytest.mark.parametrize(("fall", "expected"), [(0.2, []), (0.7, [("48", None)])])
def test_lasting_change_of_means_on_the_same_tests_keeps_its_margin(fall, expected):
    """If the effects of the 50 tests change once, the mean falls by 0.2 in 15% of series."""
    evidence = {"test_case": [f"t{index}" for index in range(50)]}
    means = np.random.default_rng(0).normal(np.repeat([fall, 0], 48), math.sqrt(0.001))
    runs = {
        str(step): [build_mean("w", mean, 50, evidence=evidence, sample_count=50)]
        for step, mean in enumerate(means)
    }
    assert list_events(forkline.find_regressions(runs).regressions) == expected


@pytest.mark.parametrize("confidence", [1e-17, 1e-320])
def test_confidence_whose_quantile_rounds_to_0_has_a_report(confidence):
    runs = build_runs([0.7, 0.4])
    trend = forkline.find_regressions(runs, confidence=confidence)
    assert list_events(trend.regressions) == [("1", None)]
    assert forkline.rank_runs(runs, confidence=confidence).tied_for_best == ["0"]


@pytest.mark.parametrize("is_bounded", [True, False])
@pytest.mark.parametrize(
    ("design", "options"),
    [
        ("private", {}),
        ("private", {"expected_tests": 160}),
        ("private", {"expected_tests": 160, "allow_different_tests": True}),
        ("sampled", {}),
    ],
)
def test_complete_runs_of_workers_with_different_tests_lack_nothing(design, options, is_bounded):
    runs = build_worker_runs([0.2, 0.5, 0.8], design, is_bounded)
    trend = forkline.find_regressions(runs, **options)
    assert (trend.is_conclusive, trend.regressions) == (True, [])
    assert [item.missing for item in trend.checkpoints] == [[], [], []]
    assert forkline.rank_runs(runs, **options).tied_for_best == ["2"]


@pytest.mark.parametrize("is_bounded", [True, False])
def test_replicates_that_omit_failures_are_named_beside_a_balanced_run(is_bounded):
    runs = build_worker_runs([0.7, 0.7, 0.6], "replicated", is_bounded)
    runs["2"] = remove_low_scores(runs["2"])
    assert len({name for record in runs["2"] for name in record["scores"]}) == 160
    trend = forkline.find_regressions(runs)
    last = trend.checkpoints[2]
    assert not trend.is_conclusive
    assert "attempts" in (last.missing[0].description if is_bounded else last.problem)


def test_fall_is_not_hidden_if_all_runs_omit_failures():
    runs = build_worker_runs([0.8, 0.8, 0.6], "replicated")
    runs = {name: remove_low_scores(records) for name, records in runs.items()}
    assert not forkline.find_regressions(runs).is_conclusive
